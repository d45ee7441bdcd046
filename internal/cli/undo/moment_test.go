package undo

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestAMomentIsDatedByTheClustersClock(t *testing.T) {
	noon, ago := time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC), 2*time.Hour
	for _, lead := range []time.Duration{0, time.Hour, -time.Hour} { // of this machine
		var told time.Time
		clock, err := ReadClock(t.Context(), serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			told = time.Now().Add(-lead)
			fmt.Fprintf(w, `{"now":%q}`, told.Format(time.RFC3339Nano))
		})))
		if err != nil {
			t.Fatal(err)
		}
		if date, err := clock.Date(Moment{Ago: &ago}); err != nil || !date.Equal(told.Add(-ago)) {
			t.Errorf("with a lead of %v, two hours before %v is %v, with %v", lead, told, date, err)
		}
		date, err := clock.Date(Moment{At: noon})
		if errors.Is(err, ErrClocksDiffer) != (lead != 0) || noon.Sub(date).Round(time.Hour) != max(lead, 0) {
			t.Errorf("with a lead of %v, noon is %v, with %v", lead, date, err)
		}
	}
}
