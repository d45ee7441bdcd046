package wire

import (
	"bytes"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

func TestARelayIsTheSameWheneverItsMessageIsEncoded(t *testing.T) {
	var early, late []Relay
	for _, m := range []Message{&Answer{RequestID: 7, Rates: make([]float32, 50)}, &Deferred{RequestID: 8}} {
		early = append(early, Relay{From: 1, To: 2, Message: Append(nil, m)})
		late = append(late, NewRelay(1, 2, m))
	}
	for want, got := range map[Message]Message{&early[0]: &late[0], &CourierBatch{Messages: early}: &CourierBatch{Messages: late}} {
		for _, room := range []int{0, 100, 10000} {
			if !bytes.Equal(Append(append(make([]byte, 0, room), "head"...), got), Append([]byte("head"), want)) {
				t.Errorf("a %T differs, in a buffer of %d bytes", got, room)
			}
		}
	}
	if late[0].Message != nil {
		t.Error("encoding has changed a relay, which the core may still be reading")
	}
}

func TestARelayMarksOnlyTheReceiversCopy(t *testing.T) {
	for _, sent := range []Message{&Answer{}, &Parcel{Parcel: &shelf.Parcel{}}} {
		relay := NewRelay(1, 2, sent)
		relay.Mark = object.Mark{Shelf: 1, Term: 2, Index: 3}
		received, err := relay.OpenMarked()
		if err != nil {
			t.Fatal(err)
		}
		theirs, _ := MarkOf(received)
		if ours, _ := MarkOf(sent); *theirs != relay.Mark || ours.Index != 0 {
			t.Errorf("the receiver's %T has the mark %v, and the sender's %v", sent, *theirs, *ours)
		}
	}
}
