package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

const accountsSource = `
def visit(objects, args):
    objects[0].value["visits"] += 1

def visit_or_open(objects, args):
    account = getattr(objects[0], "value", None) or {"visits": 0}
    account["visits"] += 1
    objects[0].value = account

def within(objects, args):
    return args[0] in range(args[1], args[2])
`

func startWithAccounts(t *testing.T) *client.Client {
	osaka := startSmall(t, 3, 1).at("osaka-1")
	_, err := osaka.Deploy(within(t), "accounts", accountsSource)
	check(t, err)
	return osaka
}

// visitAccount returns what an account with 41 visits and another field is after a call, unless that ends in an error.
func visitAccount(t *testing.T, osaka *client.Client, procedure, other string) (value string, succeeded bool) {
	_, err := osaka.Put(within(t), "account", json.RawMessage(`{"visits":41,"other":`+other+`}`))
	check(t, err)
	if _, err = osaka.Call(within(t), procedure, client.Call{Write: []string{"account"}}); client.IsFaulty(err) {
		return "", false
	}
	check(t, err)
	o, err := osaka.Get(within(t), "account")
	check(t, err)
	return string(o.Value), true
}

// To end the call in an error would be right too.
func TestAProcedureThatChangesOneFieldRoundsNoOther(t *testing.T) {
	t.Parallel()
	osaka := startWithAccounts(t)
	for name, number := range map[string]string{
		"control with an integer": "123456789012345678901234567890", "control with a short decimal": "19.99",
		"a sum": "12345678901234567.89", "rates": "[0.1,0.1234567890123456789012]", "a small number": "1e-400",
	} {
		t.Run(name, func(t *testing.T) {
			if got, succeeded := visitAccount(t, osaka, "accounts.visit", number); succeeded && got != `{"visits":42,"other":`+number+`}` {
				t.Errorf("the other field was %s, and the value is now %s", number, got)
			}
		})
	}
}

func TestGetattrDoesNotTakeAnUnreadableValueForNone(t *testing.T) {
	t.Parallel()
	osaka := startWithAccounts(t)
	for name, number := range map[string]string{"control": "1", "a large float": "1e999", "a large integer": strings.Repeat("9", 200)} {
		t.Run(name, func(t *testing.T) {
			if got, succeeded := visitAccount(t, osaka, "accounts.visit_or_open", number); succeeded && !strings.HasPrefix(got, `{"visits":42,"other":`) {
				t.Errorf("an account with 41 visits is now %s", got)
			}
		})
	}
}

// A time in milliseconds, such as ctx.now, has 41 bits.
func TestARangeHasItsLargeIntegers(t *testing.T) {
	t.Parallel()
	osaka := startWithAccounts(t)
	for name, n := range map[string]int64{"control": 1000, "a time": 1_800_000_000_000} {
		t.Run(name, func(t *testing.T) {
			for offset, want := range map[int64]string{-6: "false", -5: "true", 4: "true", 5: "false"} {
				result, err := osaka.Call(within(t), "accounts.within", client.Call{Read: []string{"k"}, Args: []int64{n + offset, n - 5, n + 5}})
				if check(t, err); string(result.Result) != want {
					t.Errorf("%d in range(%d, %d) is %s", n+offset, n-5, n+5, result.Result)
				}
			}
		})
	}
}

// The list of 15,000 is the control.
func TestAProcedureCanReadAListOfSmallDicts(t *testing.T) {
	t.Parallel()
	admin := startSmall(t, 3, 1).at("osaka-1")
	_, err := admin.Deploy(within(t), "seats", "def count(objects, args):\n    return len(objects[0].value)\n")
	check(t, err)
	for _, seats := range []int{15_000, 25_000} {
		t.Run(fmt.Sprint(seats), func(t *testing.T) {
			_, err := admin.Put(within(t), "stadium", slices.Repeat([]map[string]int{{"s": 0}}, seats))
			check(t, err)
			_, err = admin.Call(within(t), "seats.count", client.Call{Read: []string{"stadium"}})
			check(t, err)
		})
	}
}
