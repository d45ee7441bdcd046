package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/client/allot"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/dev"
	library "github.com/halden-market/fletch/library/allot"
)

// Another shopper has just taken the block's own seats, so a buyer is told to try again. She succeeds once
// the lent seats are back, and the link breaks just then. It comes back slow, and she repeats the purchase
// with the error's ID and the same timeout.
func TestARepeatedPurchaseThatTookEffectIsNeverCalledRejected(t *testing.T) {
	const timeout = 3 * time.Second
	c := start(t, dev.Options{Regions: 3, Proxies: 1, FirstPort: firstTestPort()}) // with delays, so that seats take a while to return
	office := c.at("osaka-1")
	block, counter, prices, cart := shop.BlockKey(7, 0, "osaka"), shop.CounterKey(7, "osaka"), shop.PricesKey(7, "osaka"), shop.CartKey(1, "osaka")
	_, err := office.Deploy(within(t), shop.Module, shop.PlainSource)
	check(t, err)
	for key, value := range map[string]json.RawMessage{block: shop.NewBlock(7, 0, 40), counter: shop.NewCounter(7), prices: shop.NewPrices(7), cart: shop.NewCart()} {
		_, err := office.Put(within(t), key, value)
		check(t, err)
	}
	admin, othersCart := c.terminal("osaka-1", c.Token), shop.CartKey(2, "osaka")
	admin.types("put "+othersCart+" "+string(shop.NewCart()), 0, "is at version")
	admin.types("deploy --library allot", 0, "allot is at version")
	admin.types(`call allot.open_event -w `+prices+` --args {"regions":["seoul"]}`, 0, "seoul")
	admin.types("call allot.open_block -w "+block+" -r "+counter+" -r "+prices+` --args {"percent":90,"least":1}`, 0, "percent")
	eventually(t, func() error { // the grant has arrived
		_, err := office.Get(within(t), library.Key(block, "seoul"))
		return err
	})
	tickets := func() int {
		var value struct{ Tickets int }
		o, err := office.Get(within(t), cart)
		check(t, errors.Join(err, json.Unmarshal(o.Value, &value)))
		return value.Tickets
	}

	var toldToWait, broken, slow atomic.Bool
	relay := startRelay(t, c.Process("osaka-1").URL, func() bool { return !broken.Load() }, func(r relayed) bool {
		switch {
		case slow.Load():
			time.Sleep(timeout * 47 / 100)
		case strings.Contains(r.path, "allot."):
			_, _ = office.Call(t.Context(), "shop.hold", client.Call{Write: []string{othersCart, block}, Args: map[string]int{"seats": 10}})
		case strings.Contains(r.body, allot.TryAgain):
			toldToWait.Store(true)
		case r.status == 200:
			broken.Store(true)
		}
		return !broken.Load()
	})
	buyer := allot.Buyer{Client: connect(t, client.Config{URLs: []string{relay.URL}, Token: c.Token}), Cart: cart, Region: "tokyo"} // which has no allotment
	buy := func(b allot.Buyer) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := b.Checkout(ctx, 10, block)
		return err
	}
	err = buy(buyer)
	doubt, _ := errors.AsType[*client.Error](err)
	if client.OutcomeOf(err) != client.Unknown || tickets() != 10 || !toldToWait.Load() {
		t.Fatalf("the test did not get a purchase that waited and then had an unknown outcome: %v", err)
	}

	slow.Store(true)
	broken.Store(false)
	if err := buy(buyer.WithID(doubt.ID)); err != nil && client.OutcomeOf(err) != client.Unknown {
		t.Errorf("the purchase has bought %d tickets, and its repeat says %q", tickets(), err)
	}
}

// The answer is lost, and the link stays down for as long as it takes to follow the hint.
func TestARepeatedCommandThatTookEffectIsNeverCalledRefused(t *testing.T) {
	c := startSmall(t, 3, 1)
	var passed atomic.Bool
	relay := startRelay(t, c.Process("osaka-1").URL, func() bool { return !passed.Swap(true) }, func(relayed) bool { return false })
	run := func(more ...string) (int, string) {
		cmd := exec.CommandContext(within(t), binary, append([]string{"call", "tally.add", "-w", "n", "--timeout", "2s"}, more...)...)
		cmd.Env = append(os.Environ(), "FLETCH_URL="+relay.URL, "FLETCH_TOKEN="+c.Token)
		output, _ := cmd.CombinedOutput()
		return cmd.ProcessState.ExitCode(), string(output)
	}
	code, output := run()
	hint := regexp.MustCompile(`repeat the command with --id (\S+)`).FindStringSubmatch(output)
	if code != 3 || hint == nil {
		t.Fatalf("exit %d with %s", code, output)
	}
	expect(t, c.at("tokyo-1"), "n", "1")
	relay.Close()
	if code, output := run("--id", hint[1]); code != 3 {
		t.Errorf("the call has taken effect, and the repeat that was to tell of it exits with %d and says\n%s", code, output)
	}
}

// The first answer is lost. To refuse the ID would be right too.
func TestAWriteWithABlankIDTakesEffectOnce(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	for key, id := range map[string]string{"control": "", "blank": " "} {
		t.Run(key, func(t *testing.T) {
			var lost atomic.Bool
			relay := startRelay(t, c.Process("osaka-1").URL, func() bool { return true }, func(relayed) bool { return lost.Swap(true) })
			writer := connect(t, client.Config{URLs: []string{relay.URL}, Token: c.Token})
			if _, err := writer.Call(within(t), "tally.add", client.Call{Write: []string{key}}, client.WithID(id)); err == nil {
				expect(t, c.at("osaka-1"), key, "1")
			}
		})
	}
}

// A script that sees the code of a refusal does the write again.
func TestACommandThatCannotPrintDoesNotExitAsIfRefused(t *testing.T) {
	t.Parallel()
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer func() { _ = full.Close() }()
	c := startSmall(t, 3, 1)
	run := func(token string, output io.Writer) int {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		cmd := exec.CommandContext(ctx, binary, "call", "tally.add", "-w", "n")
		cmd.Env = append(os.Environ(), "FLETCH_URL="+c.Process("osaka-1").URL, "FLETCH_TOKEN="+token)
		cmd.Stdout = output
		_ = cmd.Run()
		return cmd.ProcessState.ExitCode()
	}
	refused, printed, unprinted := run("wrong", io.Discard), run(c.Token, io.Discard), run(c.Token, full)
	expect(t, c.at("osaka-1"), "n", "2")
	if printed != 0 || unprinted == refused {
		t.Errorf("a refusal exits with %d, a write with %d, and a write whose output is a full disk with %d", refused, printed, unprinted)
	}
}

func TestARetryThatIsSpeltAnewGetsTheFirstOutcome(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	check(t, c.Deploy(within(t), "till", "def buy(objects, args):\n    objects[0].value = (objects[0].value or 0) + args['seats']\n    return objects[0].value\n"))
	buy := "call till.buy -w sold --json --id " + client.NewID() + " --args "
	first := c.terminal("osaka-1", c.Token).types(buy+`{"seats":2,"n":"Zo\u00eb"}`, 0, `"result":2`)
	elsewhere := c.terminal("seoul-1", c.Token)
	for _, args := range []string{`{"seats":2,"n":"Zo\u00eb"}`, `{"seats":2,"n":"Zoë"}`, `{"n":"Zoë","seats":2}`, `{"n":"\u005aoë","seats":2.0}`} {
		elsewhere.types(buy+args, 0, first)
	}
	elsewhere.types(buy+`{"seats":3,"n":"Zoë"}`, 1, "has already run")
	elsewhere.types("procedures remove till", 0, "")
	elsewhere.types(buy+`{"seats":2e0,"n":"Zoë"}`, 0, first)
	expect(t, c.at("tokyo-1"), "sold", "2")
}
