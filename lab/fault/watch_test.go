package fault

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

// status reads shelves such as "a b c". A voter in capitals is not healthy.
func status(shelves ...string) *client.Status {
	s := new(client.Status)
	for i, text := range shelves {
		voters := strings.Fields(strings.ToLower(text))
		s.Shelves = append(s.Shelves, client.ShelfStatus{ID: uint32(i), Holder: voters[0], Voters: voters, Short: text != strings.ToLower(text)})
	}
	return s
}

func at(seconds int) time.Time { return time.Unix(int64(1000+seconds), 0) }

func TestARepairOutlastsStaleNewsAndIgnoresOtherShelves(t *testing.T) {
	var w watch
	w.see(status("a b c", "b c d", "d e f"), at(0), at(0))
	r := w.begin([]string{"b"}, at(1))
	for i, s := range []*client.Status{
		status("a b c", "b c d", "d e f"), // nobody has noticed
		status("a B c", "B c d", "d e f"),
		status("a e c", "F c d", "d e f"),
	} {
		w.see(s, at(2+i), at(2+i))
		if !w.took(r).IsEndless() {
			t.Fatalf("status %d ended the repair", i)
		}
	}
	w.see(status("a E c", "f c d", "d E f"), at(5), at(6))
	if w.took(r) != 5000 {
		t.Errorf("the repair took %v ms", w.took(r))
	}
}

func TestAVictimThatIsBackCountsOnceTheNewsIsFresh(t *testing.T) {
	var w watch
	whole := status("a b c")
	w.see(whole, at(0), at(0))
	r := w.begin([]string{"b"}, at(1))
	r.back = at(2)
	w.see(whole, at(3), at(3))
	w.see(status("a B c"), at(5), at(5))
	w.see(whole, at(6), at(6))
	if w.took(r) != 5000 {
		t.Errorf("the repair took %v ms", w.took(r))
	}
}
