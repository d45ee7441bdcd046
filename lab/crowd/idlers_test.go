package crowd

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/report"
)

func TestIdlersAreCountedByTheirConnections(t *testing.T) {
	const count = 20
	for name, c := range map[string]struct {
		dies, hasNeighbour bool
		connected, lost    int
	}{
		"all stay":             {connected: count},
		"they go to another":   {dies: true, hasNeighbour: true, connected: count, lost: count},
		"there is none to try": {dies: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tokens := make(chan string, 3*count)
			answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { tokens <- r.Header.Get("Authorization") })
			awaitEach := func() {
				seen := map[string]bool{}
				for range count {
					seen[<-tokens] = true
				}
				if len(seen) != count {
					t.Errorf("%d shoppers showed %d tokens", count, len(seen))
				}
			}
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			proxy, neighbour := httptest.NewTLSServer(answer), httptest.NewTLSServer(answer)
			defer proxy.Close()
			defer neighbour.Close()
			broken := httptest.NewTLSServer(http.NotFoundHandler())
			defer broken.Close()
			if !c.hasNeighbour {
				neighbour = broken
			}
			login, err := issuer.NewKey("ES256")
			must(err)
			in, toIdlers := io.Pipe()
			fromIdlers, out := io.Pipe()
			go func() { out.CloseWithError(Idle(t.Context(), in, out)) }()
			orders, answers := json.NewEncoder(toIdlers), json.NewDecoder(fromIdlers)

			must(orders.Encode(IdlersOrder{Proxy: proxy.Listener.Addr().String(), Region: []string{neighbour.Listener.Addr().String()}, Login: login, Count: count}))
			must(answers.Decode(new(any)))
			awaitEach()
			if c.dies {
				proxy.CloseClientConnections()
			}
			if c.hasNeighbour {
				awaitEach()
			}
			var tally report.Idle
			must(orders.Encode("count"))
			must(answers.Decode(&tally))
			if tally.Shoppers != count || tally.Connected != c.connected || c.connected > 0 && tally.Lost != c.lost {
				t.Errorf("the tally is: %v", tally)
			}
		})
	}
}
