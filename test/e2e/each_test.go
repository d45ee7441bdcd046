package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
)

// A second call of pay shows in the order.
const refundsSource = `
def pay(objects, args):
    objects[0].value["paid"] += 1

def refund(objects, args, ctx):
    order = objects[0].value
    if order.get("used"):
        reject("the ticket was used")
    order["paid"] -= ctx.need(read = ["price"])[0].value

def remind(objects, args, ctx):
    ctx.later(3600, "orders.pay", write = [args])
`

// shopWithOrders has the unpaid orders order/7/0000 and so on, and keeps receipts for some time, if that is not 0.
func shopWithOrders(t *testing.T, orders int, receipts time.Duration) (*cluster, *client.Client) {
	options := dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Settings: atlas.DefaultSettings()}
	if receipts != 0 {
		options.Settings.Receipts = receipts
	}
	c := start(t, options)
	api := c.at("osaka-1", "seoul-1", c.Processes()[2].Name)
	_, err := api.Deploy(within(t), "orders", refundsSource)
	check(t, err)
	var puts errgroup.Group
	puts.SetLimit(32)
	for n := range orders {
		puts.Go(func() error {
			_, err := api.Put(t.Context(), orderKey(n), map[string]int{"paid": 0})
			return err
		})
	}
	check(t, puts.Wait())
	return c, api
}

func orderKey(n int) string { return fmt.Sprintf("order/7/%04d", n) }

// operator has a terminal that knows all proxies.
func (c *cluster) operator() terminal {
	return terminal{t: c.t, env: []string{"FLETCH_URL=" + strings.Join(c.URLsFrom("osaka"), ","), "FLETCH_TOKEN=" + c.Token}}
}

// begins starts a command, which is killed with a context. Its output is whole once it has been waited for.
func (u terminal) begins(ctx context.Context, line string) (*exec.Cmd, *strings.Builder) {
	cmd, output := exec.CommandContext(ctx, binary, strings.Fields(line)...), &strings.Builder{}
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), u.env...), output, output
	if err := cmd.Start(); err != nil && ctx.Err() == nil {
		u.t.Error(err)
	}
	return cmd, output
}

func awaitSuccesses(t *testing.T, file string, n int) {
	t.Helper()
	eventually(t, func() error {
		if text, _ := os.ReadFile(file); strings.Count(string(text), "succeeded") < n {
			return errors.New("the job does not advance")
		}
		return nil
	})
}

func expectAllPaidOnce(t *testing.T, api *client.Client, orders int) {
	t.Helper()
	for o, err := range api.Objects(within(t), "order/7/") {
		check(t, err)
		if orders--; string(o.Value) != `{"paid":1}` {
			t.Errorf("%s is %s", o.Key, o.Value)
		}
	}
	if orders != 0 {
		t.Errorf("%d orders are missing", orders)
	}
}

func TestAJobThatIsKilledAgainAndAgainCallsEachKeyOnce(t *testing.T) {
	t.Parallel()
	const orders = 1500
	c, api := shopWithOrders(t, orders, 0)
	operator, file := c.operator(), filepath.Join(t.TempDir(), "job")
	command := "each order/7/ orders.pay --progress-file " + file
	for round := 1; round <= 4; round++ {
		job, _ := operator.begins(within(t), command+" --rate 300")
		awaitSuccesses(t, file, round*100)
		if round == 2 { // the job's own proxy, with calls under way
			c.Process("osaka-1").Kill()
			check(t, c.Process("osaka-1").Start())
			awaitSuccesses(t, file, round*100+50)
		}
		_ = job.Process.Kill() // it may have come to its end on a slow machine
		_ = job.Wait()
	}
	_, err := api.Put(within(t), "order/7/0000-late", map[string]int{"paid": 0}) // behind the job
	check(t, err)
	operator.types(command, 0, "1501 succeeded, 0 rejected, 0 failed, 0 unknown")
	operator.types(command, 0, "1501 succeeded")
	expectAllPaidOnce(t, api, orders+1)
}

func TestAnInterruptedJobLeavesNoCallInDoubtAndStopsAtADeploy(t *testing.T) {
	t.Parallel()
	const orders = 600
	c, api := shopWithOrders(t, orders, 0)
	operator, file := c.operator(), filepath.Join(t.TempDir(), "job")
	command := "each order/7/ orders.pay --progress-file " + file
	stop := func(successes int, by func(*exec.Cmd), says string) {
		t.Helper()
		job, output := operator.begins(within(t), command+" --rate 5")
		awaitSuccesses(t, file, successes)
		by(job)
		if _ = job.Wait(); job.ProcessState.ExitCode() != 1 || !strings.Contains(output.String(), "0 unknown") || !strings.Contains(output.String(), says) {
			t.Errorf("%v: %s", job.ProcessState, output)
		}
	}
	stop(1, func(job *exec.Cmd) {
		operator.types(command, 1, "another job is using")
		check(t, os.Symlink(file, file+"-link"))
		operator.types(command+"-link", 1, "another job is using")
		check(t, job.Process.Signal(os.Interrupt))
	}, "the same command goes on")
	text, err := os.ReadFile(file)
	check(t, err)
	stop(strings.Count(string(text), "succeeded")+1, func(*exec.Cmd) {
		_, err := api.Deploy(within(t), "orders", refundsSource+"# changed\n")
		check(t, err)
	}, "version 2 of orders has been deployed")
	operator.types(command, 1, "say --module-version 2")
	operator.types(command+" --module-version 3", 1, "is at version 2")
	operator.types(command+" --module-version 2 --args 1", 1, "other keys, arguments")
	operator.types(command+" --module-version 2", 0, "600 succeeded")
	expectAllPaidOnce(t, api, orders)
}

func TestAJobThatIsResumedTooLateNamesItsLastCalls(t *testing.T) {
	t.Parallel()
	c, api := shopWithOrders(t, 3, 5*time.Second)
	operator, file := c.operator(), filepath.Join(t.TempDir(), "job")
	command := "each order/7/ orders.pay --progress-file " + file
	operator.types(command, 0, "3 succeeded")
	// A kill has come between a call and the line that tells of its end, and cut that short.
	text, err := os.ReadFile(file)
	check(t, err)
	end := `{"key":"order/7/0001","outcome":"succeeded"}` + "\n"
	check(t, os.WriteFile(file, []byte(strings.Replace(string(text), end, "", 1)+end[:20]), 0o600))
	ids := regexp.MustCompile(`0001","id":"([^"]+)`).FindAllStringSubmatch(string(text), -1)
	eventually(t, func() error {
		_, err := api.Call(within(t), "orders.pay", client.Call{Write: []string{orderKey(1)}}, client.WithID(ids[len(ids)-1][1]))
		if client.OutcomeOf(err) != client.Unknown {
			return errors.New("the receipt stays")
		}
		return nil
	})
	operator.types(command, 3, "order/7/0001: unknown")
	operator.types(command, 3, "2 succeeded, 0 rejected, 0 failed, 1 unknown")
	expectAllPaidOnce(t, api, 3)
	operator.types(command+" --repeatable", 0, "order/7/0001: repeated")
	operator.types(command, 0, "3 succeeded, 0 rejected, 0 failed, 0 unknown, 0 gone, 1 repeated")
	expect(t, api, orderKey(1), `{"paid":2}`)
}

func TestAJobSaysWhatHasBecomeOfEachKey(t *testing.T) {
	t.Parallel()
	c, api := shopWithOrders(t, 3, 0)
	for key, value := range map[string]string{"price": "30", "order/7/used": `{"used":true}`, "order/7/odd": `"oops"`, "order/7/odder": "1", "order/70/1": `{"paid":0}`} {
		_, err := api.Put(within(t), key, json.RawMessage(value))
		check(t, err)
	}
	operator, dir := c.operator(), t.TempDir()
	file := " --progress-file " + filepath.Join(dir, "job")
	command := "each order/7/ orders.refund" + file

	operator.types(command+" --dry-run", 4, "dry run: 3 succeeded, 1 rejected, 2 failed")
	operator.types(command+" --dry-run", 4, "dry run: order/7/used: rejected: the ticket was used")
	operator.types("each order/7 orders.refund --dry-run"+file, 1, "A prefix ends in / or *")
	operator.types("each order/7/ orders.refnud"+file, 1, "the module has")
	if written, _ := os.ReadDir(dir); len(written) > 0 {
		t.Errorf("%v is written", written)
	}
	expect(t, api, orderKey(0), `{"paid":0}`)
	operator.types("each order/7 orders.refund"+file+"-mistyped", 1, "A prefix ends in / or *")

	operator.types(command+" --max-failures 0 --parallel 1", 1, "too many calls have failed")
	operator.types(command, 4, "3 succeeded, 1 rejected, 2 failed")
	operator.types(`put order/7/odd {"paid":30}`, 0, "")
	operator.types("delete order/7/odder", 0, "")
	operator.types(command+" --json", 2, `{"succeeded":4,"rejected":1,"gone":1,"failed":0`)
	operator.types("each order/7/* orders.refund"+file, 2, "4 succeeded")
	operator.types(command+" --dry-run", 0, "dry run: 0 succeeded")
	expect(t, api, orderKey(0), `{"paid":-30}`)
	expect(t, api, "order/70/1", `{"paid":0}`)

	limited := c.terminal("osaka-1", operator.types("token create clerk --scope read,call --prefix order/70/", 0, ""))
	limited.env = limited.env[:2]
	limited.types("each order/70/ orders.pay"+file+"-70", 1, "say --module-version any")
	limited.types("each order/70/ orders.pay --module-version any"+file+"-70", 0, "1 succeeded")

	notes := writeFile(t, "notes", "keep this")
	operator.types("each order/7/ orders.pay --progress-file "+notes, 1, "not a file of progress")
	pipe := filepath.Join(dir, "pipe")
	check(t, syscall.Mkfifo(pipe, 0o600))
	operator.types("each order/7/ orders.pay --progress-file "+pipe, 1, "not a file of progress")
	operator.types("each order/70/ orders.pay"+file+"-elsewhere", 0, "This is a new job")
	other, _ := shopWithOrders(t, 1, 0)
	other.operator().types(command, 1, "in another cluster")
}
