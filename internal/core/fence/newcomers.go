package fence

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
)

// newcomerPatience is more than it takes to fetch an atlas from a newcomer.
const newcomerPatience = 5 * time.Second

// Newcomer is a proxy that has proved that it joined, though this proxy's atlas lacks it.
type Newcomer struct {
	Name string
	Key  []byte
}

// newcomers looks after the witnesses that an inquiry cannot ask, because they joined after this disk was copied.
// They know this proxy and keep dialing it, and the links check their proof (pki.Sponsored).
//
// An atlas that has a leader has every proxy, unless it went back. So all depends on whether this proxy has heard one:
//
//   - Until it has, unsure votes wait for dialTime, and for any newcomer that is heard. It takes that one's
//     atlas, and the newcomer is then a witness like any other.
//   - Afterwards it takes no atlas from outside. Usually its own only lags. But if the leader vouches for an atlas without
//     the newcomer after that was heard, the cluster has resumed from old disks. This proxy then serves no more.
//
// One newcomer at a time is enough, since the others dial again.
type newcomers struct {
	env      *env.Env
	dialTime time.Duration

	heard      *Newcomer
	heardAt    time.Duration
	generation uint32 // of the atlas then
	forgotten  bool   // the atlas has lost heard
}

// Meet reports that a newcomer has dialed this proxy.
func (c *CatchUp) Meet(who Newcomer) {
	if w, view := &c.newcomers, c.env.View; w.heard == nil && !view.Roster().HasKey(who.Key) {
		w.heard, w.heardAt, w.generation = &who, w.env.Now, view.Version.Generation()
	}
}

// AwaitsNewcomers reports whether an inquiry that began at some time must still wait.
func (c *CatchUp) AwaitsNewcomers(since time.Duration) bool {
	w := &c.newcomers
	return c.ledAt == 0 && w.env.View.Version >= atlas.FirstReplicated && (w.heard != nil || w.env.Now-since < w.dialTime)
}

func (w *newcomers) review(ledAt time.Duration) {
	switch view := w.env.View; {
	case w.heard == nil:
	case view.Roster().HasKey(w.heard.Key) || view.Version.Generation() > w.generation:
		w.heard, w.forgotten = nil, false
	case !w.forgotten && (ledAt > w.heardAt || ledAt == 0 && w.env.Now-w.heardAt > newcomerPatience):
		w.forgotten = true
		w.env.Log.Error("the atlas has forgotten a proxy that joined, so most disks are OLD COPIES. This proxy serves no more; ask it for fletch status", "peer", w.heard.Name)
	}
}

// Forgotten names a proxy that the atlas has lost, or is "".
func (c *CatchUp) Forgotten() string {
	if !c.newcomers.forgotten {
		return ""
	}
	return c.newcomers.heard.Name
}
