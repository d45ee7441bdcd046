package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

func TestProxiesAndRegionsComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	l, admin := c.load(), c.at("seoul-1")
	_, err := admin.Put(within(t), "born@tokyo", "here")
	check(t, err)
	if _, err := admin.Drain(within(t), "tokyo"); err == nil {
		t.Fatal("a drain that would leave two regions was accepted")
	}

	for range 2 {
		_, err := c.Join("frankfurt")
		check(t, err)
	}
	c.settle()
	_, err = c.at("frankfurt-1").Put(within(t), "born@frankfurt", "there")
	check(t, err)

	first := c.Process("osaka-1")
	check(t, first.Leave(within(t)))
	check(t, first.Wait(within(t)))
	l.progress()

	_, err = admin.Drain(within(t), "tokyo")
	check(t, err)
	check(t, c.Process("tokyo-1").Wait(within(t)))
	check(t, c.Process("tokyo-2").Wait(within(t)))
	c.settle()

	expect(t, admin, "born@tokyo", `"here"`)
	expect(t, admin, "born@frankfurt", `"there"`)
	_, err = admin.Put(within(t), "born-later@tokyo", "elsewhere")
	check(t, err)
	l.finish()
}

func TestTwoRegionsRefuseWritesUntilThereIsAThird(t *testing.T) {
	t.Parallel()
	launched, err := dev.Launch(dev.Options{Binary: binary, Dir: folder(t), Regions: 2, Proxies: 2})
	check(t, err)
	t.Cleanup(launched.Stop)
	c := &cluster{Cluster: launched, t: t}
	check(t, c.WaitUp(within(t)))

	got := send(t, c.Token, "PUT", c.Process("tokyo-1").URL+"/v1/objects/early", "1")
	if got.status != http.StatusServiceUnavailable || got.Outcome != "refused" || !strings.Contains(got.Detail, "region") {
		t.Fatalf("got %+v", got)
	}

	_, err = c.Join("seoul")
	check(t, err)
	c.settle()
	_, err = c.at("tokyo-1").Put(within(t), "late", 2)
	check(t, err)
	expect(t, c.at("seoul-1"), "late", "2")
	if early, err := c.at("seoul-1").Get(within(t), "early"); err != nil || early.Exists() {
		t.Errorf("the refused write left %+v, %v", early, err)
	}
}
