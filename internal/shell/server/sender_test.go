package server

import (
	"testing"
	"testing/synctest"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// slowLinks takes no message until it is opened.
type slowLinks struct {
	open    chan struct{}
	got     []object.ProxyID
	flushed int
}

func (l *slowLinks) Send(to object.ProxyID, _ wire.Message) {
	<-l.open
	l.got = append(l.got, to)
}

func (l *slowLinks) Flush() { l.flushed = len(l.got) }

func TestMessagesKeepTheirOrderWhoeverSendsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := &slowLinks{open: make(chan struct{})}
		s := newSender(links)
		const all = maxUnsent + 100
		queued := 0
		go func() {
			for ; queued < all; queued++ {
				s.send([]node.Send{{To: object.ProxyID(queued)}}, queued%2 == 0)
			}
		}()
		synctest.Wait()
		if len(s.unsent) > maxUnsent || queued < maxUnsent {
			t.Fatalf("the core has got rid of %d messages, of which %d wait", queued, len(s.unsent))
		}
		close(links.open)
		synctest.Wait()
		s.finish()
		if links.flushed != all {
			t.Fatalf("%d of %d messages were flushed", links.flushed, all)
		}
		for i, to := range links.got {
			if to != object.ProxyID(i) {
				t.Fatalf("message %d came in place %d", to, i)
			}
		}
	})
}
