package undo

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/halden-market/fletch/client"
)

const carts = 40

// sale is a cluster in which a bad call has moved a seat from "seats" into each of some carts.
type sale struct {
	mu      sync.Mutex
	last    map[string]client.FeedChange
	changes []client.FeedChange
	txns    int
	// admit runs before each txn, and may refuse it.
	admit func() bool
}

func newSale() *sale {
	s := &sale{last: map[string]client.FeedChange{"seats": {Version: 1, Value: []byte("100")}}, admit: func() bool { return true }}
	for i := range carts {
		id := client.NewID()
		s.write("seats", fmt.Append(nil, 99-i), id, "bad.hold")
		s.write(fmt.Sprintf("cart/%02d", i), []byte("1"), id, "bad.hold")
	}
	return s
}

func (s *sale) version(key string) uint64 {
	if s.last[key].Deleted {
		return 0
	}
	return s.last[key].Version
}

func (s *sale) write(key string, value []byte, id, procedure string) {
	s.last[key] = client.FeedChange{
		Key: key, Previous: s.version(key), Version: s.last[key].Version + 1, PreviousValue: s.last[key].Value,
		Value: value, Deleted: value == nil, Operation: id, Procedure: procedure,
	}
	s.changes = append(s.changes, s.last[key])
}

func answer(w http.ResponseWriter, status int, outcome client.Outcome, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"outcome":%q,"code":%q,"sure_for":"*"}`, outcome, code)
}

func (s *sale) txn(w http.ResponseWriter, r *http.Request) {
	var txn client.Txn
	_ = json.NewDecoder(r.Body).Decode(&txn)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.txns++; !s.admit() || len(txn.If) > 16 {
		answer(w, http.StatusForbidden, client.Refused, "forbidden")
		return
	}
	for key, version := range txn.If {
		if s.version(key) != version {
			answer(w, http.StatusPreconditionFailed, client.Rejected, "condition_failed")
			return
		}
	}
	for key, value := range txn.Put {
		s.write(key, fmt.Append(nil, value), r.Header.Get("Idempotency-Key"), "")
	}
	for _, key := range txn.Delete {
		s.write(key, nil, r.Header.Get("Idempotency-Key"), "")
	}
	_ = json.NewEncoder(w).Encode(client.TxnResult{Versions: txn.If})
}

// revert runs once, and counts the verdicts.
func (s *sale) revert(t *testing.T, dryRun bool) (map[Verdict]int, error) {
	page := client.FeedPage{Changes: slices.Clone(s.changes)}
	routes := feedRoutes(page, page)
	routes.HandleFunc("GET /v1/objects/", func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		defer s.mu.Unlock()
		key := r.URL.Query().Get("key")
		if s.version(key) == 0 {
			answer(w, http.StatusNotFound, client.Refused, "absent")
			return
		}
		_ = json.NewEncoder(w).Encode(client.Object{Key: key, Version: s.version(key), Value: s.last[key].Value})
	})
	routes.HandleFunc("POST /v1/txn", s.txn)
	routes.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") })
	keys, err := (&Revert{Scope: Scope{Cluster: serve(t, routes)}, Module: "bad", DryRun: dryRun}).Run(t.Context())
	verdicts := map[Verdict]int{}
	for _, k := range keys {
		verdicts[k.Verdict]++
	}
	return verdicts, err
}

// expect runs a revert, and checks its verdicts and all the values that are left.
func (s *sale) expect(t *testing.T, want map[Verdict]int, values string) {
	t.Helper()
	verdicts, err := s.revert(t, false)
	s.mu.Lock()
	defer s.mu.Unlock()
	left := map[string]string{}
	for key, c := range s.last {
		if !c.Deleted {
			left[key] = string(c.Value)
		}
	}
	if err != nil || !maps.Equal(verdicts, want) || fmt.Sprint(left) != "map["+values+"]" {
		t.Errorf("it says %v, ends with %v, and leaves %v", verdicts, err, left)
	}
}

func TestALargeGroupIsRevertedInSteps(t *testing.T) {
	t.Parallel()
	s := newSale()
	if verdicts, err := s.revert(t, true); err != nil || verdicts[Reverted] != carts+1 || s.txns > 0 {
		t.Errorf("a dry run says %v, ends with %v, and sends %d txns", verdicts, err, s.txns)
	}
	s.expect(t, map[Verdict]int{Reverted: carts + 1}, "seats:100")
	s.expect(t, map[Verdict]int{AsBefore: carts + 1}, "seats:100")
}

func TestALargeGroupIsNotBegunIfItsBusiestKeyIsWrittenMeanwhile(t *testing.T) {
	t.Parallel()
	s := newSale()
	s.admit = func() bool {
		s.write("seats", []byte("7"), client.NewID(), "")
		return true
	}
	if verdicts, err := s.revert(t, false); err != nil || !maps.Equal(verdicts, map[Verdict]int{ChangedSince: 1, Tied: carts}) || s.txns != 1 {
		t.Errorf("it says %v, ends with %v, and sends %d txns", verdicts, err, s.txns)
	}
}

func TestAKeyThatIsWrittenBeforeItsStepIsLeftAndNamed(t *testing.T) {
	t.Parallel()
	s := newSale()
	s.admit = func() bool {
		if s.txns == 1 {
			s.write("cart/38", nil, client.NewID(), "") // which is its old value
			s.write("cart/39", []byte("2"), client.NewID(), "")
		}
		return true
	}
	s.expect(t, map[Verdict]int{Reverted: carts - 1, ChangedSince: 2}, "cart/39:2 seats:100")
	s.expect(t, map[Verdict]int{AsBefore: carts - 1, ChangedSince: 2}, "cart/39:2 seats:100")
}

func TestASecondRunFinishesALargeGroup(t *testing.T) {
	t.Parallel()
	s := newSale()
	s.admit = func() bool { return s.txns <= 3 }
	if verdicts, err := s.revert(t, false); err == nil || !maps.Equal(verdicts, map[Verdict]int{Reverted: 18, "": carts - 17}) {
		t.Fatalf("the first run says %v, and ends with %v", verdicts, err)
	}
	s.admit = func() bool { return true }
	s.write("seats", []byte("99"), client.NewID(), "good.hold")
	s.expect(t, map[Verdict]int{RevertedEarlier: 1, AsBefore: 17, Reverted: carts - 17}, "seats:99")
}
