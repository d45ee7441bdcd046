package transport

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/property"
)

// The outbox is sealed and drained at any moments, as under emulation, and what
// comes out must be the messages that went in.
func TestOutboxKeepsWhatItIsGiven(t *testing.T) {
	property.Check(t, func(r *property.Rand) {
		var o outbox
		var stream []byte
		var batches []int
		var targets []object.ProxyID
		write := func() {
			stream = append(stream, o.peek(batches[0])...)
			o.discard(batches[0])
			batches = batches[1:]
		}
		for range r.Between(0, 80) {
			switch property.Pick(r, "send", "ping", "seal", "write") {
			case "send":
				to, size := r.Between(1, 2), r.Between(0, 2*fullFrame)
				o.message(9, object.ProxyID(to), &replica.Message{Index: uint64(len(targets)), Context: make([]byte, size)})
				targets = append(targets, object.ProxyID(to))
			case "ping":
				o.signal(framePing, 1)
			case "seal":
				batches = append(batches, o.seal())
			case "write":
				if len(batches) > 0 {
					write()
				}
			}
		}
		for batches = append(batches, o.seal()); len(batches) > 0; {
			write()
		}
		next := 0
		for len(stream) > 0 {
			f, rest, err := cutFrame(stream)
			if stream = rest; f.kind == 0 {
				t.Fatalf("the stream ends in the middle of a frame (%v)", err)
			} else if f.kind != frameMessages {
				continue
			}
			for _, e := range must(f.decode(nil)) {
				if index := e.Message.(*replica.Message).Index; index != uint64(next) || f.to != targets[next] || e.From != 9 {
					t.Fatalf("message %d came out as %d, for proxy %d", next, index, f.to)
				}
				next++
			}
		}
		if next != len(targets) {
			t.Fatalf("%d of %d messages came out", next, len(targets))
		}
	})
}

func samples() []wire.Message {
	return []wire.Message{
		&replica.Message{Term: 3, Entries: []replica.Entry{{Index: 1, Data: []byte("entry")}}},
		&replica.Message{Snapshot: &replica.Snapshot{Data: []byte("state")}},
		&atlas.Report{Shelves: []atlas.ShelfReport{{Hot: []atlas.HotObject{{Key: "k"}}}}},
		atlas.Bootstrap(atlas.JoinRequest{Name: "a-1", Region: "a"}, atlas.DefaultSettings(), nil),
	}
}

// FuzzStream feeds a member's link any bytes, in pieces of any size.
func FuzzStream(f *testing.F) {
	var o outbox
	for i, m := range samples() {
		o.message(object.ProxyID(i+1), object.ProxyID(i%3+1), m)
		o.signal(framePing+frameKind(i), 1)
		f.Add(bytes.Clone(o.buf), uint8(i*40))
	}
	f.Add(appendHeader(nil, frameMessages, maxBody, 2, 1), uint8(0))
	c := planCluster(f, "a", "a", "b")
	n := c.node(1)
	n.deliver = func(batch []Envelope) {
		for _, e := range batch {
			if c.atlas.Proxy(e.From) == nil || e.Message == nil {
				panic("a message from nobody was delivered")
			}
		}
	}
	c.start(n, c.atlas)
	f.Fuzz(func(t *testing.T, stream []byte, piece uint8) {
		// The link stays dirty so that nothing is ever written to it.
		link := &conn{peer: &peer{id: 2}, socket: &socket{}, dirty: true}
		link.peer.conn = link
		r := &reader{links: n.Links, conn: link}
		for rest := stream; len(rest) > 0; {
			size := min(len(rest), int(piece)+1)
			r.buf, rest = append(r.buf, rest[:size]...), rest[size:]
			if r.handle() != nil {
				return
			}
		}
	})
}

// FuzzDecode checks that no bytes make wire.Decode panic or allocate out of
// proportion, and that whatever it accepts survives being sent again.
func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(wire.Append(nil, m))
	}
	for kind := range byte(64) {
		f.Add([]byte{kind, 0x80})
		f.Add([]byte{kind, 0xdd, 0x7f, 0xff, 0xff, 0xff})
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		m, _, err := wire.Decode(data)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > 16<<20+1024*uint64(len(data)) {
			t.Fatalf("decoding %d bytes allocated %d", len(data), used)
		}
		if err != nil {
			return
		}
		if _, rest, err := wire.Decode(wire.Append(nil, m)); err != nil || len(rest) > 0 {
			t.Fatalf("%T does not survive encoding: %v", m, err)
		}
	})
}
