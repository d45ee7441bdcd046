package feeds

import (
	"bytes"
	"encoding/json"
	"strconv"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/feedpage"
)

// EncodePage writes a client.FeedPage. Its changes are written by hand, since they are nearly all of it, and are JSON already.
// It asks for room for the result, and a line's end, before it takes any. Without that it returns ErrBusy.
func EncodePage(page *feedpage.Page, previousValues bool, findRoom func(bytes int) bool) ([]byte, error) {
	head := client.FeedPage{Cursor: feedpage.CursorText(page.Cursor), Snapshot: page.Snapshot, CaughtUp: !page.More && len(page.Unreached) == 0}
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
	const end = "]}"
	encoded = append(encoded[:len(encoded)-1], `,"changes":[`...)
	size := len(encoded) + len(end+"\n")
	w := pageWriter{snapshot: page.Snapshot, previousValues: previousValues}
	if err := w.each(page, func(changes []byte) { size += len(changes) }); err != nil {
		return nil, err
	}
	if !findRoom(size) {
		return nil, ErrBusy
	}
	encoded = append(make([]byte, 0, size), encoded...)
	err = w.each(page, func(changes []byte) { encoded = append(encoded, changes...) })
	return append(bytes.TrimSuffix(encoded, []byte(",")), end...), err
}

type pageWriter struct {
	b                        []byte
	snapshot, previousValues bool
	source                   []byte // what the changes of one record have in common
}

// each lends take the changes of each record, with a comma after every one.
func (w *pageWriter) each(page *feedpage.Page, take func(changes []byte)) error {
	for _, records := range page.Records {
		err := changefeed.Each(records, func(r *changefeed.Record, _ []byte) bool {
			take(w.record(r))
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *pageWriter) record(r *changefeed.Record) []byte {
	if !w.snapshot {
		w.source = appendSource(w.source[:0], r)
	}
	w.b = w.b[:0]
	for i := range r.Changes {
		w.change(&r.Changes[i])
		w.b = append(w.b, ',')
	}
	return w.b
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
