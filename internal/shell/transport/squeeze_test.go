package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"reflect"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

func entryMessage(group replica.GroupID, data []byte) *replica.Message {
	return &replica.Message{Group: group, Entries: []replica.Entry{{Data: data}}}
}

func TestOnlyLargeEntriesOfShelvesAreCompressedAndAllArriveWhole(t *testing.T) {
	alike, noise := bytes.Repeat([]byte(`{"seats":1}`), 1000), make([]byte, 11000)
	_, _ = rand.Read(noise)
	for name, c := range map[string]struct {
		message  wire.Message
		squeezed bool
	}{
		"a shelf's entry":   {entryMessage(1, alike), true},
		"a small one":       {entryMessage(1, alike[:leastSqueezed/2]), false},
		"a huge one":        {entryMessage(1, bytes.Repeat(alike, 50)), false},
		"one of noise":      {entryMessage(1, noise), false},
		"one of the atlas":  {entryMessage(0, alike), false},
		"a courier's batch": {&wire.CourierBatch{Messages: []wire.Relay{{Message: alike}}}, true},
	} {
		var o outbox
		sent, plain := []wire.Message{&wire.WhoLeads{Shelf: 3}, c.message, &wire.WhoLeads{Shelf: 4}}, len(wire.Append(nil, c.message))
		for _, m := range sent {
			o.squeezedMessage(1, 2, m, new(squeezer))
		}
		if squeezed := o.size() < plain; squeezed != c.squeezed {
			t.Errorf("%s of %d bytes takes %d", name, plain, o.size())
		}
		var got []Envelope
		for rest := o.buf; len(rest) > 0; {
			var f frame
			f, rest, _ = cutFrame(rest)
			got = must(f.decode(got))
		}
		same := func(i int) bool {
			return reflect.DeepEqual(wire.Append(nil, got[i].Message), wire.Append(nil, sent[i]))
		}
		if len(got) != len(sent) || !same(0) || !same(1) || !same(2) || got[1].Bytes != plain {
			t.Errorf("%s has changed on its way", name)
		}
	}
}

func TestAMalformedCompressedMessageIsAnError(t *testing.T) {
	marked := func(block []byte) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{squeezeMark}, uint32(len(block))), block...)
	}
	message := wire.Append(nil, &wire.WhoLeads{Shelf: 3})
	good := marked(s2.Encode(nil, message))
	for name, body := range map[string][]byte{
		"half a header": good[:3],
		"half a block":  good[:len(good)-1],
		"no block":      marked(nil),
		"a bad block":   marked([]byte{9, 1, 1}),
		"no message":    marked(s2.Encode(nil, nil)),
		"two messages":  marked(s2.Encode(nil, bytes.Repeat(message, 2))),
		"two layers":    marked(s2.Encode(nil, good)),
		"too large":     marked(s2.Encode(nil, wire.Append(nil, entryMessage(1, make([]byte, mostSqueezed))))),
	} {
		if _, err := (frame{body: body}).decode(nil); err == nil {
			t.Errorf("%s was decoded", name)
		}
	}
}
