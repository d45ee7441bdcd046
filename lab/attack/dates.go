package attack

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// In these attacks, bots and as many honest accounts ask more of one block than its holder can do. The
// two kinds differ only in the dates of their operation IDs. Both are in the attacker's process, which treats them alike.
func init() {
	register(
		withDates("ids-backdated", "5 s back", 5*time.Second),
		withDates("ids-ancient", "two minutes back", 2*time.Minute),
		withDates("ids-postdated", "nearly as far ahead as is allowed", -time.Duration(object.MaxLead)*time.Millisecond*9/10),
	)
}

// What the attacker counts. Unserved are the calls that the accounts' rates allowed, and that were refused
// or that they could not make while earlier ones waited.
const honestServed, botsServed, unserved = "honest served", "bots served", "unserved"

// fairShare is the least that the honest accounts may get of what the bots get. The rest is for chance.
const fairShare = 0.9

// A call of take is just short of costly, so that a few thousand a second are too many.
const queueSource = `
allow_call("take", write = [%q])

def take(objects, args):
    for _ in range(4500):
        pass
    objects[0].value = (objects[0].value or 0) + 1
`

func queueBlock(t *Target) string { return "queue/block@" + t.Proxies[0].Region }

func withDates(name, about string, backdate time.Duration) Attack {
	return Attack{
		Name: name, About: "SIZE bots and SIZE honest accounts overload a block, and the bots date their IDs " + about, Size: 400,
		Overloads: true,
		Prepare: func(ctx context.Context, t *Target) error {
			if err := trustIssuer(ctx, t); err != nil {
				return err
			}
			return t.Cluster.Deploy(ctx, "queue", fmt.Sprintf(queueSource, queueBlock(t)))
		},
		Run: func(ctx context.Context, t *Target) error { return overloadBlock(ctx, t, backdate) },
	}
}

func overloadBlock(ctx context.Context, t *Target, backdate time.Duration) error {
	crowd, err := t.Crowd(2 * t.Size)
	if err != nil {
		return err
	}
	for i := 0; i < len(crowd); i += 2 {
		crowd[i].Backdate = backdate
	}
	proxies := t.proxiesIn(t.Proxies[0].Region)
	body := fmt.Appendf(nil, `{"write": [%q]}`, queueBlock(t))
	began := time.Now()
	defer func() {
		got, allowed := t.counted(), len(crowd)*int(time.Since(began)/botGap)
		t.Count(unserved, allowed-got[honestServed]-got[botsServed])
	}()
	return atFullRate(ctx, crowd, func(ctx context.Context, i int) {
		answer := crowd[i].Hit(ctx, proxies[i/2%len(proxies)], http.MethodPost, "/v1/call/queue.take", body)
		switch {
		case answer.Status != http.StatusOK:
		case crowd[i].Backdate == 0:
			t.Count(honestServed, 1)
		default:
			t.Count(botsServed, 1)
		}
	})
}

func (r *Result) judgeShares() {
	honest, bots := r.Attacker[honestServed], r.Attacker[botsServed]
	if 3*r.Attacker[unserved] < honest+bots {
		r.violate("the block was not overloaded: it served over three calls in four")
	}
	if honest == 0 || float64(honest) < fairShare*float64(bots) {
		r.violate("the honest accounts did not get their fair share: %d calls were served, and %d of as many bots'", honest, bots)
	}
}
