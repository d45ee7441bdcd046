package link

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/lean"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	maxBulkQueue = 32 // for each peer
	maxEncoders  = 3
	// A transfer may take any time, as long as each chunk arrives within bulkStall.
	bulkChunk = 256 << 10
	bulkStall = 5 * time.Second
	// bulkIdle is how long a receiver waits for the sender to encode.
	bulkIdle = 2 * time.Minute
)

// bulkQueue is the snapshots that wait for one peer. It exists exactly while a
// goroutine is sending them.
type bulkQueue struct{ waiting []wire.Message }

func (l *Links) sendBulky(p *peer, m wire.Message) {
	if p.bulk == nil {
		p.bulk = &bulkQueue{}
		l.spawn(func() { l.ship(p) })
	}
	q := p.bulk
	if i := slices.IndexFunc(q.waiting, func(old wire.Message) bool { return supersedes(m, old) }); i >= 0 {
		q.waiting[i] = m
	} else if len(q.waiting) < maxBulkQueue {
		q.waiting = append(q.waiting, m)
	} else {
		l.counts.Dropped++
	}
}

// supersedes keeps a leader that grows impatient from piling up snapshots.
func supersedes(newer, older wire.Message) bool {
	a, okA := newer.(*replica.Message)
	b, okB := older.(*replica.Message)
	return okA && okB && a.Group == b.Group
}

// ship sends a peer's snapshots until none is left.
func (l *Links) ship(p *peer) {
	var s *session
	for m := l.nextBulky(p); m != nil; m = l.nextBulky(p) {
		var err error
		if s == nil {
			s, err = l.dialBulk(p)
		}
		if err == nil {
			if err = l.shipOne(s, p, m); err != nil {
				s.end()
				s = nil
			}
		}
		if err != nil {
			l.config.Log.Info("a snapshot was not sent", "peer", p.name, "reason", err)
			l.mu.Lock()
			l.counts.Dropped++
			l.mu.Unlock()
		}
	}
	if s != nil {
		s.end()
	}
}

func (l *Links) nextBulky(p *peer) wire.Message {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(p.bulk.waiting) == 0 || p.cut || p.removed || l.ctx.Err() != nil {
		l.counts.Dropped += uint64(len(p.bulk.waiting))
		p.bulk = nil
		return nil
	}
	m := p.bulk.waiting[0]
	p.bulk.waiting = slices.Delete(p.bulk.waiting, 0, 1)
	return m
}

func (l *Links) dialBulk(p *peer) (*session, error) {
	s, err := l.dial(p)
	if err != nil {
		return nil, err
	}
	if err := l.greet(s, wantBulk); err != nil {
		s.end()
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meter(s, p)
	return s, nil
}

func (l *Links) shipOne(s *session, p *peer, m wire.Message) error {
	l.mu.Lock()
	lag := l.lag(p)
	l.mu.Unlock()
	if !l.sleep(lag) {
		return errAborted
	}
	l.encoders <- struct{}{}
	defer func() { <-l.encoders }()
	lean.BeginChore()
	defer lean.EndChore()
	return writeBulk(s, l.self, p.id, wire.Append(nil, m))
}

func writeBulk(s *session, from, to object.ProxyID, body []byte) error {
	if len(body) > maxBody {
		return fmt.Errorf("%d bytes are too many for one message", len(body))
	}
	write := func(chunk []byte) error {
		if err := s.SetDeadline(time.Now().Add(bulkStall)); err != nil {
			return err
		}
		_, err := s.Write(chunk)
		return err
	}
	err := write(appendHeader(nil, frameMessages, len(body), from, to))
	for chunk := range slices.Chunk(body, bulkChunk) {
		if err == nil {
			err = write(chunk)
		}
	}
	return err
}

func (l *Links) receiveBulk(s *session, p *peer) {
	for {
		batch, err := readBulk(s, p.id)
		l.mu.Lock()
		deaf := p.removed || p.cut
		l.mu.Unlock()
		if err != nil || deaf {
			return
		}
		l.deliver(batch)
	}
}

// readBulk believes the length in the header, because growing into hundreds of
// megabytes would double them, and the sender is trusted with far more.
func readBulk(s *session, from object.ProxyID) ([]Envelope, error) {
	read := func(chunk []byte, patience time.Duration) error {
		if err := s.SetDeadline(time.Now().Add(patience)); err != nil {
			return err
		}
		_, err := io.ReadFull(s, chunk)
		return err
	}
	header := make([]byte, headerSize)
	if err := read(header, bulkIdle); err != nil {
		return nil, err
	}
	f, size, err := parseHeader(header)
	if err != nil || f.kind != frameMessages || f.from != from {
		return nil, errors.New("malformed bulk frame")
	}
	lean.BeginChore()
	defer lean.EndChore()
	f.body = make([]byte, size)
	for chunk := range slices.Chunk(f.body, bulkChunk) {
		if err := read(chunk, bulkStall); err != nil {
			return nil, err
		}
	}
	return f.decode(nil)
}
