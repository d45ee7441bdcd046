package attack

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// These attacks go for memory.
func init() {
	register(Attack{
		Name: "large-receipts", About: "SIZE clients send txns that write one small object and get 15 of the largest", Size: 64,
		Prepare: putLargest,
		Run: func(ctx context.Context, t *Target) error {
			return repeat(ctx, t, "/v1/txn", func(client int) any {
				return map[string]any{"get": largest(t), "put": map[string]int{own(t, "small", client): 1}}
			})
		},
	}, Attack{
		Name: "large-results", About: "SIZE clients call a procedure that writes one small object and returns the largest result", Size: 64,
		Prepare: func(ctx context.Context, t *Target) error {
			return t.Cluster.Deploy(ctx, "large", "def result(objects, args):\n    objects[0].value = 1\n    return 'x' * 260000\n")
		},
		Run: func(ctx context.Context, t *Target) error {
			return repeat(ctx, t, "/v1/call/large.result", func(client int) any {
				return map[string]any{"write": []string{own(t, "small", client)}}
			})
		},
	}, Attack{
		Name: "large-reads", About: "SIZE clients send txns that get 15 of the largest objects", Size: 256,
		Prepare: putLargest,
		Run: func(ctx context.Context, t *Target) error {
			return repeat(ctx, t, "/v1/txn", func(int) any { return map[string]any{"get": largest(t)} })
		},
	}, Attack{
		Name: "large-overwrites", About: "SIZE clients, at all proxies, replace the same 15 objects with others of the largest size", Size: 1024,
		Prepare: putLargest, Run: overwrite,
	}, Attack{
		Name: "unread-answers", About: "SIZE connections ask for the largest object over and over, and never read", Size: 4000,
		Prepare: putLargest, Run: neverRead,
	}, Attack{
		Name: "fill-large", About: "SIZE clients store new objects of the largest size", Size: 64,
		Run: func(ctx context.Context, t *Target) error { return fill(ctx, t, largestValue) }, Check: deletesMakeRoom,
	}, Attack{
		Name: "fill-small", About: "SIZE clients store new objects of 3 KiB", Size: 512,
		Run: func(ctx context.Context, t *Target) error { return fill(ctx, t, text(3<<10)) },
	}, Attack{
		Name: "fill-tiny", About: "SIZE clients store new objects of one byte; it takes a minute or more to fill 512 MiB", Size: 256,
		Run: func(ctx context.Context, t *Target) error { return fill(ctx, t, []byte("1")) },
	})
}

func text(size int) []byte { return []byte(`"` + strings.Repeat("x", size-2) + `"`) }

var largestValue = text(object.MaxValueBytes)

// own names one of the attacker's objects, in the first proxy's region.
func own(t *Target, kind string, number int) string {
	return fmt.Sprintf("%s%s/%d@%s", Prefix, kind, number, t.Proxies[0].Region)
}

func largest(t *Target) (keys []string) {
	for i := range object.MaxKeys - 1 {
		keys = append(keys, own(t, "largest", i))
	}
	return keys
}

func putLargest(ctx context.Context, t *Target) error {
	for _, key := range largest(t) {
		if err := insist(ctx, t, http.MethodPut, key, largestValue); err != nil {
			return err
		}
	}
	return nil
}

// insist writes an object through the first proxy, and fails unless that succeeds.
func insist(ctx context.Context, t *Target, method, key string, value []byte) error {
	answer, err := t.Do(ctx, t.Proxies[0], t.Token, method, "/v1/objects/"+key, value)
	if err == nil && answer.Status != http.StatusOK {
		err = fmt.Errorf("%s %s: %d %s", method, key, answer.Status, answer.Body)
	}
	return err
}

// refusalPause keeps the attacker from taking the machine's processors, which is not what is measured.
const refusalPause = 20 * time.Millisecond

func attempt(ctx context.Context, t *Target, proxy int, method, path string, body []byte) {
	if t.Hit(ctx, t.Proxies[proxy], method, path, body).Status != http.StatusOK {
		time.Sleep(refusalPause)
	}
}

// repeat has each client post its request over and over, through a proxy of its own.
func repeat(ctx context.Context, t *Target, path string, request func(client int) any) error {
	return Swarm(ctx, t.Size, func(ctx context.Context, client int) error {
		body, err := json.Marshal(request(client))
		attempt(ctx, t, client%len(t.Proxies), http.MethodPost, path, body)
		return err
	})
}

func overwrite(ctx context.Context, t *Target) error {
	keys := largest(t)
	values := [][]byte{largestValue, bytes.ReplaceAll(largestValue, []byte("x"), []byte("y"))}
	return Swarm(ctx, t.Size, func(ctx context.Context, client int) error {
		attempt(ctx, t, client%len(t.Proxies), http.MethodPut, "/v1/objects/"+keys[rand.IntN(len(keys))], values[rand.IntN(2)])
		return nil
	})
}

func neverRead(ctx context.Context, t *Target) error {
	const asks = 32 // more than the kernel's buffers hold the answers to
	requests := strings.Repeat(get("/v1/objects/"+largest(t)[0], t.Token), asks)
	return Swarm(ctx, t.Size, func(ctx context.Context, _ int) error {
		c, err := t.Dial(ctx, t.Proxies[0])
		if err != nil {
			return err
		}
		defer func() { _ = c.Close() }()
		t.Count("connections", 1)
		_, _ = io.WriteString(c, requests)
		<-ctx.Done()
		return nil
	})
}

func fill(ctx context.Context, t *Target, value []byte) error {
	var serial atomic.Int64
	return Swarm(ctx, t.Size, func(ctx context.Context, _ int) error {
		attempt(ctx, t, 0, http.MethodPut, "/v1/objects/"+own(t, "filler", int(serial.Add(1))), value)
		return nil
	})
}

// deletesMakeRoom deletes a few hundred of the first fillers, and then stores one more.
func deletesMakeRoom(ctx context.Context, t *Target) error {
	for i := range 300 {
		if err := insist(ctx, t, http.MethodDelete, own(t, "filler", i), nil); err != nil {
			return err
		}
	}
	time.Sleep(time.Second)
	return insist(ctx, t, http.MethodPut, own(t, "filler", 0), largestValue)
}
