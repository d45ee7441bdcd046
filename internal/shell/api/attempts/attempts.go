// Package attempts proves that no copy of a refused write has run, though a server that hides itself may have sent several.
//
// A client gives each attempt a header with the address that it dialled, and a random word. All copies have the same. If
// one proxy alone advertises that address, the attempt is bound to it:
//
//   - No other proxy runs it.
//   - That proxy notes each attempt that it meets, and runs only the first copy.
//
// So the first copy's refusal is true of all, if it really is the first. The proxy's notes go back only so far: to its start, or to when it last
// had no room. It tells the client how far, and the client believes a refusal only if its attempt is younger. That compares two durations, and no dates.
//
// A restart also forgets the attempts that were refused, of which a copy may be on its way. So at first the proxy runs only those that
// name its new run. None that was sent before can.
package attempts

import (
	"bytes"
	"crypto/rand"
	"hash/maphash"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Header has the address that was dialled, in lower case, a space, and a word that no other attempt has.
// Another space and the proxy's run follow, once the client has been told of one.
const Header = "Fletch-Attempt"

// Dialled is the address in such a header.
func Dialled(header []byte) []byte {
	address, _, _ := bytes.Cut(header, []byte(" "))
	return address
}

const (
	// keep is the least time for which an attempt is remembered. A copy that is held up for longer may run.
	keep = time.Minute
	// mostNoted bounds the attempts that are noted in that time. At most twice as many are held, in about 40 MB.
	mostNoted = 900_000
)

// Standing is what a proxy may do with a copy of an attempt.
type Standing uint8

const (
	// Unproven may run, but its refusal says nothing of other copies. It is bound to nobody, or there was no room to note it.
	Unproven Standing = iota + 1
	// First may run, and no other copy ever will.
	First
	// Barred must not run, and another copy may. It has been here before, or is bound to another proxy.
	Barred
)

// Claim is the verdict on one copy. The zero value is none.
type Claim struct {
	Standing Standing
	// Since is the time from which the proxy has noted all attempts. A copy that came earlier would not show.
	Since time.Duration
	// Run, if set, is what the attempt should have named. It must then not run, whatever its standing.
	Run string
}

// Ledger is one proxy's notes. It is safe for concurrent use.
type Ledger struct {
	self object.ProxyID
	now  func() time.Duration
	seed maphash.Seed
	most int
	// Attempts must name run until namedUntil.
	run        string
	namedUntil time.Duration

	mu sync.Mutex
	// The notes are hashes. A collision bars an attempt, which its client then repeats with another word.
	current, previous map[uint64]struct{}
	began             time.Duration // of current
	since             time.Duration // no attempt is missing that came later
	atlas             *atlas.Atlas
	addresses         map[string]object.ProxyID // by that atlas; 0 for one that is shared
}

// NewLedger takes a monotonic clock, and whether the proxy has run before.
func NewLedger(self object.ProxyID, now func() time.Duration, restarted bool) *Ledger {
	l := &Ledger{self: self, now: now, seed: maphash.MakeSeed(), most: mostNoted, current: map[uint64]struct{}{}, began: now(), since: now()}
	if restarted {
		l.run, l.namedUntil = rand.Text(), now()+keep
	}
	return l
}

// Claim judges a copy by its header, and notes it. It must be called only once for each copy.
func (l *Ledger) Claim(a *atlas.Atlas, header []byte) Claim {
	dialled, hash := Dialled(header), maphash.Bytes(l.seed, header)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.atlas != a {
		l.atlas, l.addresses = a, addressesIn(a)
	}
	switch l.addresses[string(withoutUsualPort(dialled))] {
	case 0:
		return Claim{Standing: Unproven}
	case l.self:
		now := l.now()
		claim := Claim{Standing: l.note(hash, now)}
		claim.Since = l.since
		if now < l.namedUntil && !bytes.HasSuffix(header, []byte(l.run)) {
			claim.Run = l.run
		}
		return claim
	default:
		return Claim{Standing: Barred}
	}
}

// note never forgets early to make room, since a late copy of a refused attempt could then run.
func (l *Ledger) note(hash uint64, now time.Duration) Standing {
	if now-l.began >= keep {
		l.previous, l.current = l.current, map[uint64]struct{}{}
		l.since, l.began = max(l.since, l.began), now
	}
	_, isCurrent := l.current[hash]
	_, isPrevious := l.previous[hash]
	switch {
	case isCurrent || isPrevious:
		return Barred
	case len(l.current) >= l.most:
		l.since = now
		return Unproven
	}
	l.current[hash] = struct{}{}
	return First
}

func addressesIn(a *atlas.Atlas) map[string]object.ProxyID {
	addresses := map[string]object.ProxyID{}
	for i := range a.Proxies {
		p := &a.Proxies[i]
		u, err := url.Parse(p.URL)
		if err != nil || p.State == atlas.Removed {
			continue
		}
		address := string(withoutUsualPort(bytes.ToLower([]byte(u.Host))))
		if _, shared := addresses[address]; shared || strings.Trim(u.Path, "/") != "" { // a path shows a server in front, which may have others
			addresses[address] = 0
		} else {
			addresses[address] = p.ID
		}
	}
	return addresses
}

// withoutUsualPort makes the two spellings of an address one.
func withoutUsualPort(address []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(address, []byte(":443")), []byte(":80"))
}
