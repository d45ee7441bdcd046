package undo

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/halden-market/fletch/client"
)

// spoiled is a cluster in which each operation has taken some keys from the value 1 to 2. It lists the keys of each txn.
// The key "newer" has been written since. So has "again", which that has taken back to 1. The operations themselves have left "same" at 1.
type spoiled struct {
	mu   sync.Mutex
	txns []string
}

func (s *spoiled) start(t *testing.T, operations []string) *client.Client {
	page, versions := client.FeedPage{}, map[string]uint64{"newer": 1, "again": 1}
	for _, keys := range operations {
		for key := range strings.FieldsSeq(keys) {
			versions[key]++
			page.Changes = append(page.Changes, client.FeedChange{
				Key: key, Previous: versions[key], Version: versions[key] + 1, PreviousValue: []byte("1"), Operation: keys, Procedure: "bad.spoil",
			})
		}
	}
	versions["newer"]++
	versions["again"]++
	routes := feedRoutes(page, page)
	routes.HandleFunc("GET /v1/objects/", func(w http.ResponseWriter, r *http.Request) {
		key, value := r.URL.Query().Get("key"), 2
		if key == "again" || key == "same" {
			value = 1
		}
		fmt.Fprintf(w, `{"key":%q,"version":%d,"value":%d}`, key, versions[key]+1, value)
	})
	routes.HandleFunc("POST /v1/txn", func(w http.ResponseWriter, r *http.Request) {
		var txn client.Txn
		_ = json.NewDecoder(r.Body).Decode(&txn)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.txns = append(s.txns, strings.Join(slices.Sorted(maps.Keys(txn.Put)), " "))
		_ = json.NewEncoder(w).Encode(client.TxnResult{Versions: txn.If})
	})
	routes.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") })
	return serve(t, routes)
}

func TestARevertUndoesAllOfAnOperationOrNothing(t *testing.T) {
	const sixteen = "a b c d e f g h i j k l m n o p"
	for name, c := range map[string]struct {
		operations []string
		txns       string
		tied       int
	}{
		"each in one operation":    {[]string{"a b", "c d"}, "a b, c d", 0},
		"one key has changed":      {[]string{"a newer", "c d"}, "c d", 1},
		"tied through another key": {[]string{"a b", "b c", "c newer", "d"}, "d", 3},
		"one has changed back":     {[]string{"a again", "c d"}, "c d", 1}, // bug 1843
		"one has ended as it was":  {[]string{"a same", "same b"}, "a b", 0},
		"as many keys as fit":      {[]string{sixteen}, sixteen, 0},
		"too many keys":            {[]string{sixteen, "p q"}, sixteen + ", q", 0}, // bug 1970
		"too many, one changed":    {[]string{sixteen, "p newer"}, "", 16},
		"too many, one back":       {[]string{sixteen, "p again"}, "", 16},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var cluster spoiled
			r := Revert{Scope: Scope{Cluster: cluster.start(t, c.operations)}, Module: "bad"}
			keys, err := r.Run(t.Context())
			tied := len(slices.DeleteFunc(keys, func(k *Key) bool { return k.Verdict != Tied }))
			cluster.mu.Lock()
			defer cluster.mu.Unlock()
			slices.Sort(cluster.txns)
			if txns := strings.Join(cluster.txns, ", "); err != nil || txns != c.txns || tied != c.tied {
				t.Errorf("it writes %q, leaves %d keys as tied, and ends with %v", txns, tied, err)
			}
		})
	}
}
