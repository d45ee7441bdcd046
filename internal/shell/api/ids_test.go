package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admin"
)

// loseShelf raises the epoch, and returns it.
func (h *harness) loseShelf() object.Epoch {
	h.edit(func(a *atlas.Atlas) { a.Shelves = append(a.Shelves, atlas.Shelf{State: atlas.Lost}) })
	return h.Atlas().Epoch()
}

func TestAnIDsTextCarriesItsEpoch(t *testing.T) {
	h := start(t, Config{})
	ann := h.login(admin.MaxLimit, 0).as("ann")
	if told := h.send("GET /v1/caller", "").Header.Get("Fletch-Epoch"); told != "0" {
		t.Errorf("before any recovery the epoch is told as %q", told)
	}
	epoch := h.loseShelf()
	for _, c := range []struct {
		suffix string
		want   object.Epoch
	}{{"", 0}, {".0", 0}, {".1", 1}, {".18446744073709551615", 1<<64 - 1}} {
		for _, token := range []string{asAdmin, ann} {
			id := client.NewID() + c.suffix
			r := h.send("POST /v1/call/wallet.add", `{"write":["wallet/ann"]}`, token, "Idempotency-Key: "+id)
			ops, _ := h.seen()
			if got := ops[len(ops)-1].Epoch; got != c.want || r.Header.Get("Idempotency-Key") != id || r.Header.Get("Fletch-Epoch") != fmt.Sprint(epoch) {
				t.Errorf("%s ran in epoch %d, and got %v", id, got, r.Header)
			}
		}
	}
	made := h.send("PUT /v1/objects/a", "1").Header.Get("Idempotency-Key")
	if ops, _ := h.seen(); epoch == 0 || ops[len(ops)-1].Epoch != epoch || !strings.HasSuffix(made, fmt.Sprint(".", epoch)) {
		t.Errorf("in epoch %d the proxy made up %s", epoch, made)
	}
	for _, suffix := range []string{".", ".-1", ".1.2", ".x", ".18446744073709551616"} {
		h.expect(h.send("PUT /v1/objects/a", "1", "Idempotency-Key: "+client.NewID()+suffix), 400, "Fletch-Epoch")
	}
}

func TestAnIDFromBeforeARecoveryIsToldWhatToSend(t *testing.T) {
	h := start(t, Config{})
	epoch := h.loseShelf()
	h.play(script{fail: object.TooOld, detail: object.BeforeRecovery})
	r := h.expect(h.send("PUT /v1/objects/a", "1", "Idempotency-Key: "+client.NewID()), 410, fmt.Sprintf("Idempotency-Key: UUID.%d", epoch))
	if r.problem.Code != "old_epoch" || r.problem.Outcome != client.Unknown {
		t.Errorf("got %s", r.body)
	}
}

func TestAStreamTellsEachNewEpochOnce(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	l := h.listen(adminSecret, "key=a")
	h.publish("a", 1, "")
	for range 2 {
		want := fmt.Sprint("epoch: ", h.loseShelf())
		for got := l.next(); got != want; got = l.next() {
			if got == "end" || strings.HasPrefix(got, "epoch") {
				t.Fatalf("got %q, and not %q", got, want)
			}
		}
		if first, second := l.next(), l.next(); first != ":" || strings.HasPrefix(second, "epoch") {
			t.Errorf("%q and %q follow", first, second)
		}
	}
}
