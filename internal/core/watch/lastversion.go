package watch

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// inquiry is a watcher that wants only the version of its first state.
type inquiry struct {
	key             object.Key
	began, deadline time.Duration
	done            func(_ object.Version, known bool)
}

// LastVersion finds a version that no earlier state of a key exceeds, and that all its later values do.
// A plain read cannot tell that of an absent key.
func (w *Feeds) LastVersion(key object.Key, timeout time.Duration, done func(_ object.Version, known bool)) {
	if w.Watch([]object.Key{key}) {
		w.inquiries = append(w.inquiries, inquiry{key, w.env.Now, w.env.Now + timeout, done})
	} else {
		done(0, false)
	}
}

func (w *Feeds) endInquiries() {
	w.inquiries = slices.DeleteFunc(w.inquiries, func(q inquiry) bool {
		f := w.byKey[q.key]
		known := f.provenAt >= q.began
		if !known && w.env.Now < q.deadline {
			return false
		}
		f.watchers--
		q.done(f.Version, known)
		return true
	})
}
