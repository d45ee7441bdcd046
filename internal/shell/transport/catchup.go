package transport

import (
	"math/rand/v2"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// A proxy that is not in this one's atlas is not believed, whatever certificate
// it shows. It only prompts this proxy to ask those that it does know for a
// newer atlas.
const (
	// inquiryDelay gives the core's own spreading of the atlas a head start.
	inquiryDelay = 100 * time.Millisecond
	// newcomerPatience is how long a newcomer's connection waits for that atlas.
	newcomerPatience = 2 * time.Second
	// orphanedAfter is how long without any link makes a proxy an orphan.
	orphanedAfter = 2 * time.Second
)

// suspectNewerAtlas arranges to ask source for its atlas, or anybody if source
// is nil. The caller holds the mutex.
func (l *Links) suspectNewerAtlas(source *peer) {
	if l.inquiry {
		return
	}
	l.inquiry = true
	had := l.atlas.Version
	l.spawn(func() {
		if l.sleep(inquiryDelay) {
			l.inquire(source, had)
		}
	})
}

func (l *Links) inquire(source *peer, had atlas.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inquiry = false
	now := l.now()
	if source == nil || !source.healthy() {
		source = l.anyHealthy()
	}
	if source != nil && l.atlas.Version == had {
		l.signal(source.conn, frameInquiry, uint64(had), now)
		l.flush()
	}
}

func (l *Links) anyHealthy() (chosen *peer) {
	seen := 0
	for _, p := range l.peers {
		if p.healthy() {
			if seen++; rand.IntN(seen) == 0 {
				chosen = p
			}
		}
	}
	return chosen
}

// awaitProxy returns an atlas that knows a proxy, or after a while the newest.
func (l *Links) awaitProxy(id object.ProxyID) *atlas.Atlas {
	for deadline := l.now() + newcomerPatience; ; {
		a, replaced := l.currentAtlas()
		if a.Proxy(id) != nil || l.now() > deadline || l.ctx.Err() != nil {
			return a
		}
		l.mu.Lock()
		l.suspectNewerAtlas(nil)
		l.mu.Unlock()
		select {
		case <-replaced:
		case <-time.After(2 * inquiryDelay):
		}
	}
}

// meetSuccessor deals with a newcomer that answered at a known proxy's address.
//
// An orphan, which has been away so long that nobody it knows is left, has only
// the authority's word to go by. It takes an atlas from the newcomer, and
// nothing else. To abuse that takes the authority's key, a member's address and
// cutting the orphan off from all others.
func (l *Links) meetSuccessor(s *session, id object.ProxyID) {
	l.mu.Lock()
	l.suspectNewerAtlas(nil)
	orphan := l.now()-l.lastLink > orphanedAfter
	l.mu.Unlock()
	if !orphan || l.greet(s, wantAtlas) != nil {
		return
	}
	if batch, err := readBulk(s, id); err == nil && len(batch) == 1 {
		if _, ok := batch[0].Message.(*atlas.Atlas); ok {
			l.deliver(batch)
		}
	}
}
