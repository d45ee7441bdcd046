package origin

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestOnlyAHotHoldersOwnAnswersWidenItsWindow(t *testing.T) {
	const holder, cart object.ShelfID = 1, 2
	for answerer, widens := range map[object.ShelfID]bool{holder: true, cart: false} {
		ws := &windows{env: &env.Env{Now: time.Minute}}
		w := ws.of(holder, hotLane, object.Normal)
		var places []place
		for range 5 {
			for i := range places {
				ws.answered(&places[i], &wire.Answer{Shelf: answerer, Outcome: object.Outcome{Status: object.Rejected}})
			}
			for places = nil; w.HasRoom(); {
				places = append(places, ws.enter(w, admission.Claim{}))
			}
		}
		if len(places) > admission.FirstSize != widens {
			t.Errorf("after answers from shelf %d there is room for %d", answerer, len(places))
		}
	}
}
