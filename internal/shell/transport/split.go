package transport

import (
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/pki"
)

const (
	visitRemovedEvery = 5 * time.Second
	splitAlarmEvery   = time.Minute
	splitAlarmLasts   = time.Minute
)

// splitAlarm reports a proxy that this one has removed, and that says it has removed this one.
// A recovery of the atlas on one side of a cut can lead to that.
//
// It must do no more than report. A thief with the disks of removed proxies can say all that
// a second cluster can, so any rule by which one side gave way would let her stop the only one.
type splitAlarm struct {
	mu    sync.Mutex
	next  time.Time // for the log
	other object.ProxyID
	heard time.Time
}

// SecondCluster returns a removed proxy that has lately said that it has removed this one, or 0.
func (l *Links) SecondCluster() object.ProxyID { return l.dialer.handshaker.split.raisedBy() }

func (s *splitAlarm) raisedBy() object.ProxyID {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.heard) > splitAlarmLasts {
		return 0
	}
	return s.other
}

func (h *handshaker) reportSplit(other *atlas.Proxy) {
	h.split.mu.Lock()
	defer h.split.mu.Unlock()
	h.split.other, h.split.heard = other.ID, time.Now()
	if now := time.Now(); now.After(h.split.next) {
		h.split.next = now.Add(splitAlarmEvery)
		h.log.Error("a SECOND CLUSTER runs, or a removed proxy's key is stolen: that proxy says that it has removed this one. "+
			"Neither side stops by itself, and clients may get wrong answers. Stop all proxies of one side for good, and recover no shelf before that",
			"peer", other.Name, "addr", other.Addr)
	}
}

// watchRemoved visits the removed proxies in turn, once the atlas has been recovered.
// One that has raised the alarm is visited at every turn, since a round of all may outlast that.
func (d *dialer) watchRemoved() {
	for turn := 0; d.sleep(visitRemovedEvery); {
		a, _ := d.table.currentAtlas()
		if a.Version.Generation() == 0 {
			continue
		}
		if other := a.Proxy(d.handshaker.split.raisedBy()); other != nil {
			d.visitRemoved(a, other)
		}
		for range a.Proxies {
			turn = (turn + 1) % len(a.Proxies)
			if p := &a.Proxies[turn]; p.State == atlas.Removed {
				d.visitRemoved(a, p)
				break
			}
		}
	}
}

// visitRemoved tells a proxy that it is removed, to see whether it says the same. Neither end obeys.
func (d *dialer) visitRemoved(a *atlas.Atlas, p *atlas.Proxy) {
	s, err := d.visit(p.Addr)
	if err != nil {
		return
	}
	defer s.end()
	if id, _ := pki.Recognize(a, s.ConnectionState()); id != p.ID {
		return
	}
	if d.handshaker.say(s, sayRemoved, a) == nil && s.hear() == nil && s.theirs.Kind == sayRemoved {
		d.handshaker.reportSplit(p)
	}
}
