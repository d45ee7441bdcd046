package standin

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/halden-market/fletch/client"
)

// confirmAt returns how many operations a bank begins for one payment. The shop fails the first with some answer, and takes any other.
func confirmAt(t *testing.T, status int, problem string) int {
	var mu sync.Mutex
	order := map[string]int{}
	shop := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		id := r.Header.Get("Idempotency-Key")
		if id != "" && order[id] == 0 {
			order[id] = len(order) + 1
		}
		if order[id] == 1 {
			http.Error(w, problem, status)
			return
		}
		_, _ = io.WriteString(w, `{"versions":{"payment/1":1}}`)
	}))
	defer shop.Close()
	c, err := client.New(client.Config{URLs: []string{shop.URL}, Token: "bank"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	Bank{Shop: c}.confirm(client.Call{Write: []string{"show/a/account/ann", "payment/1"}})
	mu.Lock()
	defer mu.Unlock()
	return len(order)
}

func TestTheBankConfirmsAgainUnlessItsCallIsAtFault(t *testing.T) {
	if n := confirmAt(t, http.StatusGone, `{"outcome":"unknown","code":"too_old"}`); n != 2 {
		t.Errorf("after an unknown outcome the bank has made %d calls, and not 2", n)
	}
	if n := confirmAt(t, http.StatusBadRequest, `{"outcome":"refused","code":"invalid","sure_for":"*"}`); n != 1 {
		t.Errorf("for a malformed key the bank has made %d calls, and not 1", n)
	}
}
