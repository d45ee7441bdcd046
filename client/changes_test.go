package client_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestAChangeThatDoesNotFitStartsANewStream(t *testing.T) {
	const first, anew = `3 {"free":100,"map":"ff00"}`, "9 9"
	for change, want := range map[string]string{
		"QRRXUS98ZRc": `5 {"free":98,"map":"ffc0"}`,
		"QRRXUS98ZR":  anew, // its text is cut short
		"QRQ~Rc":      anew, // it keeps more than there is
		"PRQPRc":      anew, // that key has no state
		"RRP":         anew, // there is no such key
		"QR!":         anew,
	} {
		var streams atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			state, more := anew, ""
			if streams.Add(1) == 1 {
				state, more = first, "event: changes\ndata: "+change+"\n\n"
			}
			_, _ = io.WriteString(w, "event: object\ndata: {\"key\":\"k\",\"version\":"+strings.Replace(state, " ", `,"value":`, 1)+"}\n\n"+more)
		}))
		fletch, err := client.New(client.Config{URLs: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		for e, err := range fletch.Watch(t.Context(), "a", "a", "k") {
			if err != nil {
				t.Error(err)
			}
			if got := fmt.Sprintf("%d %s", e.Version, e.Value); e.Kind == client.Changed && got != first {
				if got != want {
					t.Errorf("%s gives %s, want %s", change, got, want)
				}
				break
			}
		}
		server.Close()
	}
}
