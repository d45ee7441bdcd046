package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
)

// lastVersion is 0 if the proxy cannot tell it.
func lastVersion(c *Cluster, at string, key object.Key) object.Version {
	return await(c, func(done func(object.Version)) {
		c.Machine(at).process.accept(input{call: func(core *node.Node) {
			core.LastVersion(key, Timeout, func(last object.Version, known bool) {
				if !known {
					last = 0
				}
				done(last)
			})
		}})
	})
}

func TestAnAbsentKeysLastVersionLiesBetweenItsValues(t *testing.T) {
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Receipts = 10 * time.Second
	c, err := Start(Options{Seed: 1, Regions: 3, Proxies: 2, Settings: settings})
	s := &lostShelf{Cluster: c, t: t}
	s.require(err == nil, "%v", err)
	for _, absence := range []time.Duration{0, 30 * time.Second} { // the second outlasts its stub
		before := s.put("osaka-1", "k", "1")
		s.put("osaka-1", "k", "")
		s.Advance(absence)
		last := lastVersion(c, "seoul-1", "k")
		after := s.put("osaka-1", "k", "2")
		s.require(before < last && last < after, "between %d and %d it is %d", before, after, last)
	}
}

func TestAProxyWithoutRoomForWatchesTellsAKeysLastVersion(t *testing.T) {
	t.Parallel()
	c, err := Start(Options{Seed: 1, Regions: 3, Proxies: 2, Settings: atlas.DefaultSettings()})
	s := &lostShelf{Cluster: c, t: t}
	s.require(err == nil, "%v", err)
	value := `"` + strings.Repeat("x", object.MaxValueBytes-2) + `"`
	var keys []object.Key
	for i := range watch.MaxValueBytes / object.MaxValueBytes {
		keys = append(keys, object.Key(fmt.Sprintf("k%d@osaka", i)))
	}
	c.Machine("osaka-1").Watch(keys...)
	for _, key := range keys {
		s.put("osaka-1", key, value)
	}
	want := s.put("osaka-1", "other@osaka", value)
	s.Advance(time.Second)
	got := lastVersion(c, "osaka-1", "other@osaka")
	s.require(got == want, "it tells %d for %d", got, want)
}

func TestARecoveryRevivesNoValueThatIsBeingErased(t *testing.T) { recoverAfterErasure(t, false) }

func TestARecoveryRevivesNoValueWhoseErasureHasEnded(t *testing.T) { recoverAfterErasure(t, true) }

// recoverAfterErasure has survivors that lack a key's delete, as old disks would.
func recoverAfterErasure(t *testing.T, ended bool) {
	s := newLostShelf(t, 1)
	erased, other := s.keyIn("erased", true), s.keyIn("other", true)
	last := s.put("osaka-1", erased, "1")
	earlier := s.put("osaka-1", other, "1")
	s.put("osaka-1", other, "2")
	s.Advance(time.Second)
	s.Cut(s.voters[:3], s.voters[3:])
	s.put("osaka-1", erased, "")
	erasures := []atlas.Erasure{{Key: erased, Through: last}, {Key: other, Through: earlier}}
	for _, e := range erasures {
		s.require(s.Command(s.bystander, atlas.Command{Erase: &e}).Status == object.Succeeded, "%s is not erased", e.Key)
	}
	if ended {
		s.require(s.Command(s.bystander, atlas.Command{EndErasures: s.atlas.Version}).Status == object.Succeeded, "the erasures do not end")
	}
	crashAll(s.voters[:3])
	for _, m := range s.voters[3:] {
		m.lacksLedger = ended
	}
	s.declareLost()
	if ended { // the survivors hear of them late
		s.Advance(time.Minute)
		for _, m := range s.voters[3:] {
			m.missedErasures, m.lacksLedger = erasures, false
		}
	}
	report := s.recoveryReport()
	s.require(slices.Contains(report.Lost.Keys, erased), "the report does not list %s as lost: %+v", erased, report)
	s.require(lastVersion(s.Cluster, s.bystander, erased) >= last, "the lost key's last version has gone back, so an erasure would spare its values")
	for key, want := range map[object.Key]string{erased: "", other: "2"} {
		got := s.Get(s.bystander, key).Outcome
		s.require(got.Status == object.Succeeded && string(got.Got[0].JSON) == want, "%s is %s", key, brief(got))
	}
}
