package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// outOfTime returns a settled trial that has some objects, and whose check for rest has no time left.
func outOfTime(t *testing.T) *trial {
	t.Helper()
	plan := Plan{Options: Options{Seed: 1, Regions: 3, Proxies: 3, Settings: atlas.DefaultSettings()}}
	tr := newTrial(New(plan.Options), plan)
	if err := tr.found(); err != nil {
		t.Fatal(err)
	}
	for i := range 45 {
		tr.Do(tr.machines[i%len(tr.machines)].Name, tr.Write(map[object.Key]string{object.Key(fmt.Sprint("key/", i)): "1"}))
	}
	if err := tr.rest(); err != nil {
		t.Fatal(err)
	}
	tr.idleSince = tr.now - settleLimit
	return tr
}

// beginRetiring returns as soon as a machine's shelf has parcels under way.
func beginRetiring(t *testing.T, tr *trial, m *Machine) {
	t.Helper()
	id := tr.atlas.Proxy(m.ID()).Shelf
	tr.machines[0].Command(atlas.Command{Leave: []string{m.Name}, Retire: true}, Timeout, func(node.CommandResult) {})
	if !tr.Until(retireLimit, func() bool { return tr.retirements[id].began != 0 && len(tr.checker.parcelsOf(id)) > 0 }) {
		t.Fatalf("shelf %d gives nothing away", id)
	}
}

func loseParcels(_, _ *Machine, m wire.Message) bool {
	_, isParcel := m.(*wire.Parcel)
	return !isParcel
}

func TestARetirementThatHasJustBegunIsNotWorkLeftBehind(t *testing.T) {
	t.Parallel()
	tr := outOfTime(t)
	beginRetiring(t, tr, tr.machines[4])
	if err := tr.rest(); err != nil {
		t.Error(err)
	}
}

func TestAStuckRetirementIsWorkLeftBehind(t *testing.T) {
	t.Parallel()
	tr := outOfTime(t)
	tr.Watch(loseParcels)
	beginRetiring(t, tr, tr.machines[4])
	latest := tr.now + retireLimit + 10*time.Millisecond
	if err := tr.rest(); err == nil || tr.now > latest {
		t.Errorf("the check says %v at %v, and should fail by %v", err, tr.now, latest)
	}
}

func TestARetirementGivesOtherWorkNoTime(t *testing.T) {
	t.Parallel()
	tr := outOfTime(t)
	tr.Watch(loseParcels)
	beginRetiring(t, tr, tr.machines[4])
	tr.Advance(retireLimit)
	beginRetiring(t, tr, tr.machines[8])
	asked := tr.now
	if err := tr.rest(); err == nil || tr.now > asked {
		t.Errorf("the check says %v after %v, and should fail at once", err, tr.now-asked)
	}
}

func TestARetirementGivesEarlierParcelsNoTime(t *testing.T) {
	t.Parallel()
	tr := outOfTime(t)
	id := tr.atlas.Proxy(tr.machines[4].ID()).Shelf
	stop := tr.Watch(loseParcels)
	beginRetiring(t, tr, tr.machines[4])
	tr.Advance(retireLimit)
	tr.noteRetirement(id) // as if it began only now, and freed the stuck parcels
	stop()
	asked := tr.now
	if err := tr.rest(); err == nil || tr.now > asked {
		t.Errorf("the check says %v after %v, and should fail at once", err, tr.now-asked)
	}
}
