package attack

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Account is a valid user of the issuer that trustIssuer registers, at an address of her own.
type Account struct {
	Name  string // her {sub}
	Token string
	// HTTP connects from her address, and keeps its connections.
	HTTP *http.Client
	// Backdate is how long before their time she dates her operation IDs.
	Backdate time.Duration

	target  *Target
	address net.IP
}

// The second byte of a loopback address tells the attacker's accounts from the honest ones.
const botNetwork, shopperNetwork = 1, 2

// Crowd returns the attacker's accounts: bot-0, bot-1 and so on.
func (t *Target) Crowd(size int) ([]*Account, error) {
	crowd := make([]*Account, size)
	for i := range crowd {
		var err error
		if crowd[i], err = t.newAccount("bot", botNetwork, i); err != nil {
			return nil, err
		}
	}
	return crowd, nil
}

func (t *Target) newAccount(kind string, network byte, number int) (a *Account, err error) {
	a = &Account{Name: fmt.Sprintf("%s-%d", kind, number), target: t, address: net.IPv4(127, network, byte(number>>8), byte(number))}
	a.HTTP = a.newHTTPClient(dialerFrom(a.address).DialContext)
	a.Token, err = issuerKey(t).Token(a.Name, time.Hour, nil)
	return a, err
}

func (a *Account) newHTTPClient(dial func(ctx context.Context, network, address string) (net.Conn, error)) *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: dial, TLSClientConfig: a.target.tls, MaxIdleConnsPerHost: 16, DisableCompression: true}}
}

// Dial is Target.Dial from her address.
func (a *Account) Dial(ctx context.Context, p Proxy) (net.Conn, error) {
	return a.target.dial(ctx, dialerFrom(a.address), p)
}

// Do makes one attempt at a request, with her token.
func (a *Account) Do(ctx context.Context, p Proxy, method, path string, body []byte) (Answer, error) {
	header := http.Header{}
	if method != http.MethodGet {
		date := object.Millis(time.Now().Add(-a.Backdate).UnixMilli())
		header.Set("Idempotency-Key", object.NewOpID(date, rand.Uint64(), rand.Uint64()).String())
	}
	return sendWith(ctx, a.HTTP, a.Token, method, p.URL+path, header, body)
}

// Hit is Do, and counts the answer by its status as one that the attacker got.
func (a *Account) Hit(ctx context.Context, p Proxy, method, path string, body []byte) Answer {
	answer, err := a.Do(ctx, p, method, path, body)
	a.target.countAnswer(ctx, answer, err)
	return answer
}

// atFullRate has each account act over and over until the context ends, as often as her rate at one proxy
// allows. She has some requests under way at once, so that she keeps to that while answers are slow.
func atFullRate(ctx context.Context, crowd []*Account, act func(ctx context.Context, account int)) error {
	const atOnce, gap = 4, 4 * botGap
	began, senders := time.Now(), atOnce*len(crowd)
	return Swarm(ctx, senders, func(ctx context.Context, i int) error {
		time.Sleep(time.Until(began.Add(gap * time.Duration(i) / time.Duration(senders))))
		next := time.Now().Add(gap)
		act(ctx, i%len(crowd))
		time.Sleep(time.Until(next))
		return nil
	})
}

// Cart is the key that she may read, watch, and change with carts.add.
func (a *Account) Cart() string { return "carts/" + a.Name + "@" + a.target.Proxies[0].Region }

// openCarts lets every account use its cart.
func openCarts(ctx context.Context, t *Target) error {
	if err := trustIssuer(ctx, t); err != nil {
		return err
	}
	cart := `"carts/{sub}@` + t.Proxies[0].Region + `"`
	return t.Cluster.Deploy(ctx, "carts", `
allow_read(`+cart+`)
allow_call("add", write = [`+cart+`])

def add(objects, args):
    objects[0].value = (objects[0].value or 0) + 1
`)
}
