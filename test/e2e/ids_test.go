//go:build slow

package e2e

import (
	encoding "encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev"
)

// twoIDs makes two IDs in one millisecond. RFC 9562, section 6.2, lets a generator add 1 for the second.
func twoIDs(countUp bool) (first, second object.OpID) {
	now := object.Millis(time.Now().UnixMilli())
	first, second = object.NewOpID(now, rand.Uint64(), rand.Uint64()), object.NewOpID(now, rand.Uint64(), rand.Uint64())
	if countUp {
		second = first
		encoding.BigEndian.PutUint64(second[8:], encoding.BigEndian.Uint64(first[8:])+1)
	}
	return first, second
}

// tightCluster is a cluster whose memory is over 70% full, so that it refuses writes of 5 KiB and takes small ones.
type tightCluster struct {
	*cluster
	stored, tokens int
}

func (c *tightCluster) put(at, token, key string, id object.OpID, value string) answer {
	return send(c.t, token, "PUT", c.Process(at).URL+"/v1/objects/"+key, value, "Idempotency-Key", id.String())
}

func (c *tightCluster) fill() {
	value := `"` + strings.Repeat("x", 250<<10) + `"`
	for ; c.stored < 700; c.stored++ {
		id, _ := twoIDs(false)
		if a := c.put("osaka-1", c.Token, fmt.Sprintf("stock/%d@osaka", c.stored), id, value); strings.Contains(a.body, "out_of_memory") {
			return
		}
	}
	c.t.Fatal("memory does not fill")
}

// pair sends a write that is too large, and then a small one. It reports whether the first was refused.
// Each pair has its own token, since a proxy that has seen one refusal makes the next for that token itself.
func (c *tightCluster) pair(at, key string, large, small object.OpID) (second answer, refused bool) {
	c.fill() // again, as logs grow shorter
	c.tokens++
	token, err := c.at(at).CreateToken(within(c.t), client.TokenSpec{Name: fmt.Sprint("service-", c.tokens), Scopes: []string{"read", "write"}})
	check(c.t, err)
	_, err = c.at(at).Put(within(c.t), key, 0) // in case an earlier large one did fit
	check(c.t, err)
	first := c.put(at, token.Secret, key, large, `"`+strings.Repeat("y", 5<<10)+`"`)
	return c.put(at, token.Secret, key, small, "1"), strings.Contains(first.body, "out_of_memory")
}

// idPairs is how many pairs of IDs each part tries.
const idPairs = 40

// ranAndMoved makes pairs of IDs, and runs a small write under the second of each. Their receipts are
// then spilled, and stay behind when the object follows its next user to Tokyo.
func (c *tightCluster) ranAndMoved(key string, countUp bool) (pairs [idPairs][2]object.OpID) {
	for i := range pairs {
		pairs[i][0], pairs[i][1] = twoIDs(countUp)
		if a := c.put("osaka-1", c.Token, key, pairs[i][1], "1"); a.status != http.StatusOK {
			c.t.Fatal(a.body)
		}
	}
	osaka, tokyo := c.at("osaka-1"), c.at("tokyo-1")
	for range 300 {
		_, err := osaka.Put(within(c.t), key, 2)
		check(c.t, err)
	}
	eventually(c.t, func() error {
		for range 10 {
			_, err := tokyo.Put(within(c.t), key, 3)
			check(c.t, err)
		}
		if where, err := tokyo.Where(within(c.t), key); err != nil || where.Region != "tokyo" {
			return fmt.Errorf("the object is at %s (%v)", where.Holder, err)
		}
		return nil
	})
	return pairs
}

// docs/guarantees.md: a write gets 422 only "when its ID belongs to another request", and "the same request with the
// same ID, at any proxy, gets the first outcome again". With random IDs both hold, which is the control.
func TestIDsThatCountUpAreNotTakenForEachOther(t *testing.T) {
	t.Parallel()
	options := dev.Options{Regions: 3, Proxies: 1, Settings: atlas.DefaultSettings(), Args: []string{"--memory", "512MiB", "--erase-within", "2h"}}
	options.Settings.Receipts = time.Hour // in case the machine is slow
	c := &tightCluster{cluster: start(t, options)}
	ran := map[bool][idPairs][2]object.OpID{false: c.ranAndMoved("ran-false@osaka", false), true: c.ranAndMoved("ran-true@osaka", true)}
	for _, countUp := range []bool{false, true} {
		t.Run(fmt.Sprint("fresh/counting=", countUp), func(t *testing.T) {
			c.judge(t, "writes with an unused ID", "osaka-1", fmt.Sprintf("fresh-%t@osaka", countUp), func(int) (large, small object.OpID) {
				return twoIDs(countUp)
			})
		})
		t.Run(fmt.Sprint("retry/counting=", countUp), func(t *testing.T) {
			c.judge(t, "retries of writes that had succeeded", "tokyo-1", fmt.Sprintf("ran-%t@osaka", countUp), func(i int) (large, small object.OpID) {
				return ran[countUp][i][0], ran[countUp][i][1]
			})
		})
	}
}

func (c *tightCluster) judge(t *testing.T, what, at, key string, ids func(int) (large, small object.OpID)) {
	var wrong []string
	tried := 0
	for i := range idPairs {
		large, small := ids(i)
		a, refused := c.pair(at, key, large, small)
		if refused {
			tried++
		}
		if a.status == http.StatusUnprocessableEntity {
			wrong = append(wrong, a.body)
		}
	}
	t.Logf("%d of %d %s got 422", len(wrong), tried, what)
	if len(wrong) > 0 {
		t.Error(wrong[0])
	} else if tried < idPairs/2 {
		t.Error("too few large writes were refused")
	}
}
