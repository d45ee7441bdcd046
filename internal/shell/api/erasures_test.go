package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func (f *fake) LastVersion(object.Key, time.Duration) (object.Version, bool) { return 7, true }

func TestAnErasureThroughNoVersionCoversAllOfADeletedKeysValues(t *testing.T) {
	h := start(t, Config{})
	h.mu.Lock()
	h.values["live"] = object.Value{Version: 7, JSON: []byte("1")}
	h.values["again"] = object.Value{Version: 8, JSON: []byte("1")}
	h.mu.Unlock()
	h.expect(h.send("POST /v1/erasures", `{"key":"live","through_version":0}`), http.StatusBadRequest, "has a value")
	for _, key := range []string{"gone", "again"} {
		h.expect(h.send("POST /v1/erasures", `{"key":"`+key+`","through_version":0}`), http.StatusOK, "")
	}
	if all := h.Atlas().Erasures; len(all) != 2 || all[0].Through != 7 || all[1].Through != 7 {
		t.Errorf("the erasures are %+v", all)
	}
}

func TestAnErasureCoversNoVersionThatItsKeyHasYetToReachOrStillHas(t *testing.T) {
	h := start(t, Config{})
	h.mu.Lock()
	h.values["live"] = object.Value{Version: 7, JSON: []byte("1")}
	h.mu.Unlock()
	h.expect(h.send("POST /v1/erasures", `{"key":"gone","through_version":1000000}`), http.StatusOK, `"through_version":7`)
	h.expect(h.send("POST /v1/erasures", `{"key":"k@atlantis","through_version":7}`), http.StatusBadRequest, "no region")
	h.expect(h.send("POST /v1/erasures", `{"key":"live","through_version":7}`), http.StatusBadRequest, "has a value")
	h.expect(h.send("POST /v1/erasures", `{"key":"live","through_version":6}`), http.StatusOK, `"through_version":6`)
	if all := h.Atlas().Erasures; len(all) != 2 || all[0].Through != 7 || all[1].Through != 6 {
		t.Errorf("the erasures are %+v", all)
	}
}
