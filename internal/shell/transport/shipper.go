package transport

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/core/flow"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// piecesInWindow keeps confirmations coming several times in a round trip.
const piecesInWindow = 8

var (
	errStalled   = errors.New("nothing was confirmed")
	errForgotten = errors.New("it no longer has the start of the snapshot")
)

// shipper sends snapshots to one peer, one after the other. It belongs to one goroutine.
//
// A snapshot is a series of pieces, each in a frame: its message without the state, then the state as it is encoded,
// and last an empty piece. A frameTransfer before them asks the peer to confirm each. That paces them (see package flow),
// and tells which need not be kept. If the connection breaks or stalls, a new one goes on from the oldest that
// is kept, and the encoder never notices.
type shipper struct {
	*bulk
	peer   *peer
	window flow.Window

	session *session          // nil while there is none
	replies chan confirmation // from that session; closed when it ends

	transfer    uint64  // names the snapshot under way
	confirmed   uint64  // how many of its pieces have been
	unconfirmed []piece // those that follow
	progressed  time.Duration
}

type piece struct {
	body []byte
	sent time.Duration
}

type confirmation struct {
	pieces uint64
	at     time.Duration
}

// send returns once the peer has a whole snapshot.
func (s *shipper) send(m *replica.Message) error {
	s.transfer, s.confirmed, s.unconfirmed = rand.Uint64()|1, 0, nil
	head := *m
	head.Snapshot = m.Snapshot.WithData(nil)
	if err := s.announce(); err != nil {
		return err
	}
	if err := s.add(wire.Append(nil, &head)); err != nil {
		return err
	}
	if err := m.Snapshot.Encode(s); err != nil {
		return err
	}
	if err := s.add(nil); err != nil {
		return err
	}
	return s.await(func() bool { return len(s.unconfirmed) == 0 })
}

// Write takes the state from its encoder.
func (s *shipper) Write(state []byte) (n int, err error) {
	for n < len(state) && err == nil {
		size := min(len(state)-n, s.window.Size()/piecesInWindow, bulkChunk)
		err = s.add(state[n : n+size])
		n += size
	}
	return n, err
}

// add sends the next piece, once there is room for it.
func (s *shipper) add(body []byte) error {
	if err := s.await(func() bool { return s.window.Room() > 0 && len(s.replies) == 0 }); err != nil {
		return err
	}
	s.unconfirmed = append(s.unconfirmed, piece{slices.Clone(body), s.now()})
	s.window.Sent(len(body))
	return s.resumeAfter(writeBulk(s.session, s.self, s.peer.id, body))
}

// await takes confirmations until a condition holds.
func (s *shipper) await(done func() bool) error {
	for !done() {
		err := errStalled
		select {
		case c, open := <-s.replies:
			if open {
				err = s.confirm(c)
			}
		case <-time.After(bulkStall):
		}
		if err := s.resumeAfter(err); err != nil {
			return err
		}
	}
	return nil
}

func (s *shipper) confirm(c confirmation) error {
	if c.pieces != s.confirmed+1 || len(s.unconfirmed) == 0 {
		return errForgotten
	}
	s.window.Confirmed(len(s.unconfirmed[0].body), c.at-s.unconfirmed[0].sent)
	s.unconfirmed = slices.Delete(s.unconfirmed, 0, 1)
	s.confirmed++
	s.progressed = c.at
	return nil
}

// resumeAfter goes on over a new connection if there was an error. It gives up if
// that would save nothing, or if the peer has surely dropped what it had.
func (s *shipper) resumeAfter(err error) error {
	for broke := s.now(); err != nil; {
		s.hangUp()
		hopeless := errors.Is(err, errForgotten) || errors.Is(err, syscall.ECONNREFUSED) || s.now()-broke > bulkResume || s.now()-s.progressed > bulkIdle
		if s.confirmed == 0 || hopeless || s.abandoned(s.peer) || !s.sleep(eagerPause) {
			return err
		}
		if err = s.open(); err == nil {
			err = s.announce()
		}
	}
	return nil
}

// announce names the transfer, and sends again the pieces that are not confirmed.
func (s *shipper) announce() error {
	where := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.transfer), s.confirmed)
	err := writeFrame(s.session, frame{frameTransfer, s.self, s.peer.id, where})
	for i := 0; i < len(s.unconfirmed) && err == nil; i++ {
		p := &s.unconfirmed[i]
		p.sent = s.now()
		s.window.Sent(len(p.body))
		err = writeBulk(s.session, s.self, s.peer.id, p.body)
	}
	return err
}

// open makes sure that there is a session.
func (s *shipper) open() error {
	if s.session != nil {
		return nil
	}
	session, err := s.connect(s.peer)
	if err != nil {
		return err
	}
	replies := make(chan confirmation, 4*piecesInWindow)
	s.session, s.replies = session, replies
	s.tasks.Go(func() {
		defer close(replies)
		for {
			f, err := readAnyFrame(session, s.peer.id, nil)
			if err != nil || f.kind != frameConfirm {
				return
			}
			replies <- confirmation{f.number(), s.now()}
		}
	})
	return nil
}

func (s *shipper) hangUp() {
	if s.session == nil {
		return
	}
	s.session.end()
	for open := true; open; {
		_, open = <-s.replies
	}
	s.session = nil
	s.window.Lost()
}
