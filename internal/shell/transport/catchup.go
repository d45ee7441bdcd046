package transport

import (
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
	// newcomerTimeout is how long a newcomer's connection waits for that atlas.
	newcomerTimeout = 2 * time.Second
	// membersFirst is how long members get to bring that atlas, before a sponsored newcomer is asked for its own.
	membersFirst = time.Second
	// orphanedAfter is how long without any link, or without catching up, makes a proxy an orphan.
	orphanedAfter = 2 * time.Second
)

// DialTime is how long a proxy that runs may take to reach one that has started, and to hand over its atlas:
// an attempt that was under way, the pause after it, the handshake and membersFirst.
const DialTime = 5 * time.Second

// atlasFetcher asks a linked peer for a newer atlas when there are signs of one.
// At most one question is scheduled at a time.
type atlasFetcher struct {
	*base
	table   *peerTable
	sender  *sender
	inquiry bool // a question is scheduled
}

// suspectNewerAtlas arranges to ask source for its atlas, or anybody if source
// is nil. The caller holds the mutex.
func (f *atlasFetcher) suspectNewerAtlas(source *peer) {
	if f.inquiry {
		return
	}
	f.inquiry = true
	had := f.table.atlas.Version
	f.spawn(func() {
		if f.sleep(inquiryDelay) {
			f.inquire(source, had)
		}
	})
}

func (f *atlasFetcher) inquire(source *peer, had atlas.Version) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.inquiry = false
	now := f.now()
	if source == nil || !source.healthy() {
		source = anyHealthy(f.table.peers)
	}
	if source != nil && f.table.atlas.Version == had {
		f.sender.signal(source.conn, frameInquiry, uint64(had), now)
		f.sender.flush()
	}
}

// awaitProxy returns an atlas that knows a proxy, or after a while the newest.
func (f *atlasFetcher) awaitProxy(id object.ProxyID, timeout time.Duration) *atlas.Atlas {
	for deadline := f.now() + timeout; ; {
		a, replaced := f.table.currentAtlas()
		if a.Proxy(id) != nil || f.now() > deadline || f.ctx.Err() != nil {
			return a
		}
		f.mu.Lock()
		f.suspectNewerAtlas(nil)
		f.mu.Unlock()
		select {
		case <-replaced:
		case <-time.After(2 * inquiryDelay):
		}
	}
}
