package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/runtimetune"
)

var errBrokeOff = errors.New("the snapshot broke off")

// arrival is a snapshot that is coming from a peer's shipper. It outlives the connection that began it:
// each connection feeds its pieces into one pipe, and a goroutine decodes the state from that and delivers it.
type arrival struct {
	transfer uint64 // 0 if its pieces are not to be confirmed
	state    *io.PipeReader
	feed     *io.PipeWriter
	done     chan struct{} // closed when that goroutine has ended
	sessions int           // how many have brought it; base.mu guards this

	mu     sync.Mutex // a stalled connection may come to life beside its successor
	pieces uint64     // taken so far
}

// abort has no effect once the last piece has come.
func (a *arrival) abort() { _ = a.feed.CloseWithError(errBrokeOff) }

// receiveBulk reads snapshots until their connection ends.
func (b *bulk) receiveBulk(s *session, p *peer) {
	for err := error(nil); err == nil; {
		err = b.receiveSnapshot(s, p)
	}
}

// receiveSnapshot reads one, or the rest of one.
func (b *bulk) receiveSnapshot(s *session, p *peer) error {
	var transfer, next uint64
	f, err := readAnyFrame(s, p.id, nil)
	if err == nil && f.kind == frameTransfer {
		transfer, next = f.number(), binary.BigEndian.Uint64(f.body[8:])
		f, err = readAnyFrame(s, p.id, nil)
	}
	if err != nil {
		return err
	}
	confirm := func(pieces uint64) error {
		if transfer == 0 {
			return nil
		}
		return writeFrame(s, frame{frameConfirm, b.self, p.id, binary.BigEndian.AppendUint64(nil, pieces)})
	}
	a, leave := b.join(p, transfer, next)
	if a == nil {
		return errors.Join(errBrokeOff, confirm(0), discardRest(s))
	}
	defer leave()
	for ; err == nil && f.kind == frameMessages; f, err = readAnyFrame(s, p.id, f.body) {
		if err := b.take(a, next, f); err != nil {
			return err
		}
		next++
		if err := confirm(next); err != nil || len(f.body) == 0 {
			return err
		}
	}
	return errBrokeOff
}

// discardRest waits for the other end to hang up. Closing with bytes unread might destroy the last answer.
func discardRest(s *session) error {
	_, err := io.Copy(io.Discard, s)
	return err
}

// join finds the arrival that a connection goes on with, or begins one. The result is nil if it has been dropped.
// The caller must call leave when it stops reading.
func (b *bulk) join(p *peer, transfer, next uint64) (a *arrival, leave func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if next == 0 {
		if p.arrival != nil {
			p.arrival.abort() // its sender sends one at a time
		}
		p.arrival = &arrival{transfer: transfer, done: make(chan struct{})}
		p.arrival.state, p.arrival.feed = io.Pipe()
	}
	if a = p.arrival; a == nil || a.transfer != transfer {
		return nil, nil
	}
	a.sessions++
	latest, patience := a.sessions, bulkStall+bulkResume
	if transfer == 0 {
		patience = 0
	}
	drop := func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if p.arrival == a && a.sessions == latest {
			a.abort()
			p.arrival = nil
		}
	}
	return a, func() { time.AfterFunc(patience, drop) }
}

// take feeds an arrival the piece with some number, unless it has had that.
func (b *bulk) take(a *arrival, number uint64, f frame) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	var err error
	switch {
	case number < a.pieces:
		return nil
	case number > a.pieces:
		return errBrokeOff
	case number == 0:
		err = b.begin(a, f)
	case len(f.body) > 0:
		_, err = a.feed.Write(f.body)
	default:
		err = a.feed.Close()
		<-a.done
	}
	if err == nil {
		a.pieces++
	}
	return err
}

// begin takes a snapshot's message, and starts to read its state.
func (b *bulk) begin(a *arrival, head frame) error {
	batch, err := head.decode(nil)
	if err != nil || len(batch) != 1 || !wire.Bulky(batch[0].Message) {
		return errors.New("not a snapshot")
	}
	b.tasks.Go(func() {
		defer close(a.done)
		defer context.AfterFunc(b.ctx, a.abort)()
		err := b.readState(batch[0].Message.(*replica.Message), a.state)
		_, restErr := io.Copy(io.Discard, a.state)
		if err == nil && restErr == nil && !b.deafTo(head.from) {
			b.deliver(batch)
		}
	})
	return nil
}

func (b *bulk) readState(m *replica.Message, state io.Reader) (err error) {
	runtimetune.BorrowProc()
	defer runtimetune.ReturnProc()
	if b.readSnapshot != nil {
		return b.readSnapshot(m, state)
	}
	m.Snapshot.Data, err = io.ReadAll(state)
	return err
}
