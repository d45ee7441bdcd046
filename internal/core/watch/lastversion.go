package watch

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// inquiry is a watcher that wants only the version of its first state.
type inquiry struct {
	key             object.Key
	began, deadline time.Duration
	done            func(_ object.Version, known bool)
	// unkept is the version of a first state whose value has found no room.
	unkept object.Version
}

// LastVersion finds a version that no earlier state of a key exceeds, and that all its later values do.
// A plain read cannot tell that of an absent key. It needs none of the watchers' room, or they could keep an erasure out.
func (w *Feeds) LastVersion(key object.Key, timeout time.Duration, done func(_ object.Version, known bool)) {
	w.join([]object.Key{key})
	w.inquiries = append(w.inquiries, inquiry{key: key, began: w.env.Now, deadline: w.env.Now + timeout, done: done})
}

func (w *Feeds) tellInquiries(unkept *wire.State, sentAt time.Duration) {
	for i := range w.inquiries {
		if q := &w.inquiries[i]; q.key == unkept.Key && sentAt >= q.began {
			q.unkept = unkept.Version
		}
	}
}

func (w *Feeds) endInquiries() {
	w.inquiries = slices.DeleteFunc(w.inquiries, func(q inquiry) bool {
		f := w.byKey[q.key]
		known := f.provenAt >= q.began || q.unkept != 0
		if !known && w.env.Now < q.deadline {
			return false
		}
		f.watchers--
		q.done(max(f.Version, q.unkept), known)
		return true
	})
}
