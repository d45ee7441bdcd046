package recovery

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// The atlas may lack those dates: it hears of them a second later, and may have been recovered too.
func TestARecoveryShutsOutTheDatesThatItIsTold(t *testing.T) {
	const now, logged, heard = object.Millis(1e9), object.Millis(2e9), object.Millis(3e9)
	e := &env.Env{Now: time.Second, View: &atlas.View{Atlas: &atlas.Atlas{Past: now, Settings: atlas.DefaultSettings()}}}
	c := &coordinator{env: e, readings: map[responder]*reading{{1, 2}: {}}, stoppedBy: now, fencedAt: e.Now}
	told := encode(&inventory{Ahead: object.Dates{Later: []object.Span{{First: logged, Last: logged}}}})
	c.onPage(told.page(&wire.InventoryPage{Shelf: 1, Survivor: 2, Heard: heard, Time: heard}, e.Scale))
	for date, want := range map[object.Millis]bool{now + object.MaxLead: true, logged: true, heard: true, logged + 1: false} {
		if got := c.mayHaveRun().Has(date); got != want {
			t.Errorf("%d is shut out: %v", date, got)
		}
	}
}
