package changefeed

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// Each decodes consecutive records, and calls a function with each and its encoding, until that returns false.
// The record is valid only during the call.
func Each(records []byte, do func(r *Record, encoded []byte) bool) error {
	var r Record
	for len(records) > 0 {
		rest, err := r.UnmarshalMsg(records)
		if err != nil {
			return fmt.Errorf("a feed's record: %w", err)
		}
		if !do(&r, records[:len(records)-len(rest)]) {
			break
		}
		records = rest
	}
	return nil
}

func (r *Record) appendTo(b []byte) []byte {
	b, _ = r.MarshalMsg(b) // it fails only for types that a record does not have
	return b
}

// Deleted tells a delete from a write.
func (c *Change) Deleted() bool { return len(c.Value) == 0 && !c.Erased }

// AppendPrevious appends the value that the change has replaced, if there is one.
func (c *Change) AppendPrevious(b []byte) []byte {
	b = append(b, c.Value[:c.Head]...)
	b = append(b, c.Replaced...)
	return append(b, c.Value[len(c.Value)-c.Tail:]...)
}

func (f *Filter) picks(key []byte) bool {
	return len(key) >= len(f.Prefix) && string(key[:len(f.Prefix)]) == f.Prefix &&
		(f.Key == "" || string(key) == f.Key) &&
		(f.Shares == 0 || xxhash.Sum64(key)%uint64(f.Shares) == uint64(f.Share))
}

// appendPicked appends a record with only the changes that the filter picks, unless there are none. It may change the record.
func (f *Filter) appendPicked(b []byte, r *Record, encoded []byte) []byte {
	all := r.Changes
	r.Changes = r.Changes[:0]
	for i := range all {
		if f.picks(all[i].Key) {
			r.Changes = append(r.Changes, all[i])
		}
	}
	switch len(r.Changes) {
	case 0:
		return b
	case len(all):
		return append(b, encoded...)
	}
	return r.appendTo(b)
}
