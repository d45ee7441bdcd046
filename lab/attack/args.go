package attack

import (
	"context"
	"fmt"
	"net/http"
	"strings"
)

// These attacks send the largest args that a user may, of the kind that is dearest for its size.
func init() {
	register(
		withArgs("crowd-args", "8 KiB of [{},{},…] as args", 8<<10),
		withArgs("crowd-small-args", "2 KiB of the same, which leaves the call just short of costly", 2<<10),
	)
}

func withArgs(name, about string, bodyBytes int) Attack {
	return Attack{
		Name: name, About: "SIZE accounts each make 19 calls a second with " + about, Size: 300, Shoppers: true,
		Run: func(ctx context.Context, t *Target) error {
			crowd, err := t.Crowd(t.Size)
			if err != nil {
				return err
			}
			const room = 100 // for all but the args
			args := strings.Repeat("{},", (bodyBytes-room)/len("{},"))
			bodies := make([][]byte, len(crowd))
			for i, bot := range crowd {
				bodies[i] = fmt.Appendf(nil, `{"write": [%q], "args": [%s{}]}`, bot.Cart(), args)
			}
			return atFullRate(ctx, crowd, func(ctx context.Context, i int) {
				crowd[i].Hit(ctx, t.Proxies[0], http.MethodPost, "/v1/call/carts.add", bodies[i])
			})
		},
	}
}
