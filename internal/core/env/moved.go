package env

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// maxMoved is over an hour of seconds.
const maxMoved = 4096

// MovedReceipts has the last seconds of receipts that were dated well ahead when they left or reached this proxy's shelves, each once.
// Proxies look for an erasure's receipts at different moments, so one that moves might otherwise be seen by none.
type MovedReceipts []int64

// NoteMoved takes objects that leave or reach a shelf.
func (e *Env) NoteMoved(objects []*object.Object) {
	wellAhead := e.WallAtZero + object.Millis(e.Now.Milliseconds()) + object.MaxLead/4
	for _, o := range objects {
		for i := range o.Receipts {
			if at := o.Receipts[i].ID.Time(); at > wellAhead {
				e.Moved.add(int64(at) / 1000)
			}
		}
	}
}

func (m *MovedReceipts) add(second int64) {
	for _, known := range slices.Backward(*m) {
		if known == second {
			return
		}
	}
	*m = append((*m)[max(len(*m)+1-maxMoved, 0):], second)
}
