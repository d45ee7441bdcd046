package attack

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/halden-market/fletch/internal/shell/memorybudget"
)

// These attacks fill memory with receipts, from accounts that each keep within their rate.
func init() {
	register(
		withReceipts("crowd-failures", "fail", "fail"),
		withReceipts("crowd-receipts", "succeed, and return as much as a checkout does", "succeed"),
	)
}

// receiptsLast is a little more than a receipt's life, after which memory fills no further.
const receiptsLast = 330 * time.Second

func withReceipts(name, about, function string) Attack {
	return Attack{
		Name: name, About: "SIZE accounts each send the first proxy 19 calls a second that " + about, Size: 300,
		Shoppers: true, Regions: 3, Proxies: 2, MemoryMiB: int64(memorybudget.Least >> 20), Lasts: receiptsLast,
		Prepare: func(ctx context.Context, t *Target) error {
			return t.Cluster.Deploy(ctx, "till", fmt.Sprintf(till, "carts/{sub}@"+t.Proxies[0].Region))
		},
		Run: func(ctx context.Context, t *Target) error {
			crowd, err := t.Crowd(t.Size)
			if err != nil {
				return err
			}
			return Swarm(ctx, len(crowd), func(ctx context.Context, i int) error {
				bot := crowd[i]
				body := fmt.Appendf(nil, `{"write": [%q]}`, bot.Cart())
				time.Sleep(botGap * time.Duration(i) / time.Duration(len(crowd)))
				bot.Hit(ctx, t.Proxies[0], http.MethodPost, "/v1/call/carts.add", body) // an absent key would cost it more
				every(ctx, botGap, int(receiptsLast/botGap), func(time.Time) {
					bot.Hit(ctx, t.Proxies[0], http.MethodPost, "/v1/call/till."+function, body)
				})
				return nil
			})
		},
	}
}

const till = `
allow_call("fail", write = [%[1]q])
allow_call("succeed", write = [%[1]q])

def fail(objects, args):
    objects[0].value += args["seats"]

def succeed(objects, args):
    objects[0].value += 1
    return {"total": 12000, "lines": [{"block": "event/17/block/3@osaka", "count": 2, "price": 6000, "seats": [1041, 1042]}]}
`
