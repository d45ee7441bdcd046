package feeds

import (
	"encoding/json"
	"strconv"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/changefeed"
)

// EncodePage writes a client.FeedPage. Its changes are written by hand, since they are nearly all of it, and are JSON already.
func EncodePage(page *changefeed.Page, previousValues bool) ([]byte, error) {
	head := client.FeedPage{Cursor: page.Cursor.String(), Snapshot: page.Snapshot, CaughtUp: !page.More && len(page.Unreached) == 0}
	for _, gap := range page.Gaps {
		head.Gaps = append(head.Gaps, client.FeedGap{Shelf: uint32(gap.Shelf), Reason: string(gap.Reason), Operations: gap.Operations})
	}
	for _, id := range page.Unreached {
		head.UnreachedShelves = append(head.UnreachedShelves, uint32(id))
	}
	encoded, err := json.Marshal(head)
	if err != nil {
		return nil, err
	}
	size := len(encoded) + 64
	for _, records := range page.Records {
		size += 2 * len(records)
	}
	w := pageWriter{b: make([]byte, 0, size), snapshot: page.Snapshot, previousValues: previousValues}
	w.b = append(append(w.b, encoded[:len(encoded)-1]...), `,"changes":[`...)
	for _, records := range page.Records {
		if err := changefeed.Each(records, w.record); err != nil {
			return nil, err
		}
	}
	return append(w.b, "]}"...), nil
}

type pageWriter struct {
	b                        []byte
	snapshot, previousValues bool
	source                   []byte // what the changes of one record have in common
}

func (w *pageWriter) record(r *changefeed.Record, _ []byte) bool {
	if !w.snapshot {
		w.source = appendSource(w.source[:0], r)
	}
	for i := range r.Changes {
		if w.b[len(w.b)-1] != '[' {
			w.b = append(w.b, ',')
		}
		w.change(&r.Changes[i])
	}
	return true
}

// No key or procedure's name needs an escape.
func appendSource(b []byte, r *changefeed.Record) []byte {
	b = append(append(b, `,"operation":"`...), r.ID.String()...)
	b = strconv.AppendInt(append(b, `","parts":`...), int64(len(r.Changes)), 10)
	b = time.UnixMilli(int64(r.At)).UTC().AppendFormat(append(b, `,"at":"`...), time.RFC3339Nano)
	if len(r.Procedure) == 0 {
		return append(b, '"')
	}
	b = append(append(b, `","procedure":"`...), r.Procedure...)
	return strconv.AppendUint(append(b, `","module_version":`...), r.ModuleVersion, 10)
}

func (w *pageWriter) change(c *changefeed.Change) {
	b := append(append(w.b, `{"key":"`...), c.Key...)
	b = strconv.AppendUint(append(b, `","version":`...), uint64(c.Version), 10)
	if !w.snapshot {
		b = strconv.AppendUint(append(b, `,"previous":`...), uint64(c.Previous), 10)
	}
	switch {
	case c.Erased:
		b = append(b, `,"erased":true`...)
	case c.Deleted():
		b = append(b, `,"deleted":true`...)
	default:
		b = append(append(b, `,"value":`...), c.Value...)
	}
	if w.previousValues && c.Previous != 0 && !c.PreviousErased {
		b = c.AppendPrevious(append(b, `,"previous_value":`...))
	}
	w.b = append(append(b, w.source...), '}')
}
