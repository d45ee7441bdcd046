package env

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// maxGiven is over an hour of seconds.
const maxGiven = 4096

// GivenReceipts has the last seconds of receipts that were dated well ahead when they left this proxy's shelves, each once.
// Proxies look for an erasure's receipts at different moments, so one that moves might otherwise be seen by none.
type GivenReceipts []int64

// NoteGiven takes objects that leave a shelf.
func (e *Env) NoteGiven(objects []*object.Object) {
	wellAhead := e.WallAtZero + object.Millis(e.Now.Milliseconds()) + object.MaxLead/4
	for _, o := range objects {
		for i := range o.Receipts {
			if at := o.Receipts[i].ID.Time(); at > wellAhead {
				e.Given.add(int64(at) / 1000)
			}
		}
	}
}

func (g *GivenReceipts) add(second int64) {
	for _, known := range slices.Backward(*g) {
		if known == second {
			return
		}
	}
	*g = append((*g)[max(len(*g)+1-maxGiven, 0):], second)
}
