package browser

import (
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

const remindersSource = `
def open(objects, args, ctx):
    objects[0].value = {"points": 9007199254740993, "note": "<img src=x>"}
    ctx.later(3600, "reminders.remind", write = [objects[0].key], args = "carried by the cart")
    ctx.later(0, "reminders.remind", read = [objects[0].key])
    ctx.later(3600, "reminders.remind", write = ["elsewhere"], args = "carried by a stub")

def remind(objects, args):
    fail("no address")
`

func TestAnObjectsValueAndFollowUpsAreShownToTokensThatMayReadThem(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	findBrowser(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, err := dev.Start(t.Context(), dev.Options{
		Binary: buildFletch(t), Dir: t.TempDir(), Regions: 3, Proxies: 1, NoDelays: true, Modules: map[string]string{"reminders": remindersSource},
	})
	check(err)
	t.Cleanup(cluster.Stop)
	url := cluster.Awake()[0].URL
	admin, err := client.New(client.Config{URLs: []string{url}, Token: cluster.Token})
	check(err)
	defer admin.Close()
	_, err = admin.Call(t.Context(), "reminders.open", client.Call{Write: []string{"cart/1"}})
	check(err)
	reader, err := admin.CreateToken(t.Context(), client.TokenSpec{Name: "support", Scopes: []string{"read"}, Prefixes: []string{"cart/"}})
	check(err)

	b := openTab(t, url+"/console/#token="+cluster.Token)
	b.awaitText("#trouble", "failed")
	b.enter("#key", "cart/1")
	b.awaitText("#value", `"points": 9007199254740993`)
	b.awaitText("#value", "<img src=x>")
	b.awaitText("#scheduled", "carried by the cart")
	b.awaitText("#scheduled .bad", "no address")
	b.awaitCount("#scheduled .follow-up", 2)
	b.enter("#key", "elsewhere")
	b.awaitText("#value", "None.")
	b.awaitText("#scheduled", "carried by a stub")
	b.awaitCount("#scheduled .follow-up", 1)

	b.await(`(sessionStorage.setItem("fletch-token", "` + reader.Secret + `"), true)`)
	b.enter("#key", "cart/1")
	b.awaitText("#value", "points")
	b.awaitText("#scheduled", "may not see that")
	b.enter("#key", "elsewhere")
	b.awaitText("#value", "may not see that")
}
