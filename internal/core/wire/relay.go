package wire

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// NewRelay returns a relay whose message is encoded only when the relay is, and so not on the core's thread.
// The message counts as sent, and must not change.
func NewRelay(from, to object.ProxyID, m Message) Relay { return Relay{From: from, To: to, opened: m} }

// CarriesParcel is much cheaper than Open.
func (r *Relay) CarriesParcel() bool {
	_, parcel := r.opened.(*Parcel)
	return parcel || len(r.Message) > 0 && r.Message[0] == kindOf[reflect.TypeFor[*Parcel]()]
}

// OpenMarked is Open, with the relay's mark in a message that was made before its entry had an index.
// That goes into a copy, since the sender may still have the message.
func (r *Relay) OpenMarked() (Message, error) {
	m, err := r.Open()
	if mark, _ := MarkOf(m); err == nil && mark != nil && mark.Index == 0 {
		m = Again(m)
		mark, _ = MarkOf(m)
		*mark = r.Mark
	}
	return m, err
}

// withRelayed returns m, or a copy in which the messages of its relays are encoded. It overwrites scratch.
func withRelayed(m Message, scratch []byte) Message {
	switch m := m.(type) {
	case *Relay:
		if m.unencoded() {
			return &encodeRelays([]Relay{*m}, scratch)[0]
		}
	case *CourierBatch:
		batch := *m
		batch.Messages = encodeRelays(slices.Clone(m.Messages), scratch)
		return &batch
	}
	return m
}

func (r *Relay) unencoded() bool { return r.Message == nil && r.opened != nil }

func encodeRelays(relays []Relay, scratch []byte) []Relay {
	for i := range relays {
		if r := &relays[i]; r.unencoded() {
			scratch = Append(scratch[:0], r.opened)
			r.Message = bytes.Clone(scratch)
		}
	}
	return relays
}

// Again returns a message that has been relayed, or a copy of it, to send a second time. Sending fills in a mark: see MarkOf.
func Again(m Message) Message {
	switch m := m.(type) {
	case *Answer:
		return new(*m)
	case *Parcel:
		return new(*m)
	case *Party:
		return new(*m)
	case *Replies:
		return new(*m)
	}
	return m
}
