package browser

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// storefront is a running fletch dev, known only by what it prints and writes.
type storefront struct {
	dev.Manifest
	t     *testing.T
	url   string
	admin *client.Client
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startStorefront(t *testing.T) *storefront {
	s, dir := &storefront{t: t}, t.TempDir()
	command := exec.CommandContext(t.Context(), buildFletch(t), "dev", "--regions", "4", "--proxies", "2", "--port", "0", "--dir", dir)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Stderr = t.Output()
	printed, err := command.StdoutPipe()
	check(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { _ = command.Wait() })
	for lines := bufio.NewScanner(printed); s.url == "" && lines.Scan(); {
		if lines.Text() == "Storefront:" && lines.Scan() {
			s.url = strings.TrimSpace(lines.Text())
		}
	}
	manifest, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	check(t, errors.Join(err, json.Unmarshal(manifest, &s.Manifest)))
	s.admin = s.clientWith(s.Token)
	return s
}

func (s *storefront) clientWith(token string) *client.Client {
	config := client.Config{Token: token}
	for _, p := range s.Proxies {
		config.URLs = append(config.URLs, p.URL)
	}
	c, err := client.New(config)
	check(s.t, err)
	s.t.Cleanup(c.Close)
	return c
}

// proxyOf finds the proxy through which a shopper is watching.
func (s *storefront) proxyOf(b shopper) dev.ManifestProxy {
	origin, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("watching"))
	check(s.t, err)
	return s.Proxies[slices.IndexFunc(s.Proxies, func(p dev.ManifestProxy) bool { return p.URL == origin })]
}

// change sets one field of an object that nobody else is writing.
func (s *storefront) change(key, field string, to any) {
	var value map[string]any
	stored, err := s.admin.Get(s.t.Context(), key)
	check(s.t, errors.Join(err, json.Unmarshal(stored.Value, &value)))
	value[field] = to
	_, err = s.admin.Put(s.t.Context(), key, value, client.IfVersion(stored.Version))
	check(s.t, err)
}

func (s *storefront) fetch(method, address string) (status int, body string) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, address, nil)
	check(s.t, err)
	response, err := http.DefaultClient.Do(request)
	check(s.t, err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	check(s.t, err)
	return response.StatusCode, string(text)
}

// awaitMessage waits until an inbox shows a text, and demands that it has no other message.
func (s *storefront) awaitMessage(inbox, text string) {
	s.t.Helper()
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(50 * time.Millisecond) {
		_, shown := s.fetch(http.MethodGet, s.url+inbox)
		if strings.Contains(shown, text) && strings.Count(shown, "Signature verified") == 1 {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("%s should have one message, with %s:\n%s", inbox, text, shown)
		}
	}
}

// shopper has a browser of her own.
type shopper struct{ *tab }

// preamble runs before each page. It sets the clock wrong, and notes where the page watches and what it tells.
const preamble = `{
	const [now, send] = [Date.now, fetch];
	Date.now = () => now() + %d;
	window.fetch = (url, init) => {
		if (url.includes("/v1/watch")) window.watching = new URL(url).origin;
		return send(url, init);
	};
	window.told = [];
	new MutationObserver((changes) => {
		for (const { target, addedNodes } of changes) if (target.id === "notice" && addedNodes.length > 0) told.push(addedNodes[0].textContent);
	}).observe(document, { childList: true, subtree: true });
}`

// signIn opens a browser whose clock is wrong by so much, and which runs some scripts before the page's.
func (s *storefront) signIn(name, region string, wrongBy time.Duration, scripts ...string) shopper {
	b := shopper{openTab(s.t, s.url)}
	script := fmt.Sprintf(preamble, wrongBy.Milliseconds()) + strings.Join(scripts, "")
	_, err := chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script})
	check(s.t, err)
	b.await("regions.length > 0")
	b.await(fmt.Sprintf("regions.value = %q", region))
	b.enter("[name=name]", name)
	b.awaitText("#link", "Live")
	return b
}

// isTold waits for a notice that has come since her last click, even if another has replaced it.
func (b shopper) isTold(text string) {
	b.t.Helper()
	b.await(fmt.Sprintf("told.some((notice) => notice.includes(%q))", text))
}

func seat(name string) string { return fmt.Sprintf(".seat[value=%s]", name) }

// awaitReady waits until a click would not be taken for the second half of a double click.
func (b shopper) awaitReady(selector string) {
	b.t.Helper()
	b.await(fmt.Sprintf("(window.told = [], (e => e?.checkVisibility() && !e.closest('[data-locked]'))(document.querySelector(%q)))", selector))
}

func (b shopper) click(selector string) {
	b.t.Helper()
	b.awaitReady(selector)
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

func (b shopper) sees(name, state string) {
	b.t.Helper()
	b.awaitCount(seat(name)+"."+state+":not([aria-busy])", 1)
}

func (b shopper) hold(name string) {
	b.t.Helper()
	b.awaitCount(seat(name)+".free[aria-disabled=false]", 1)
	b.click(seat(name))
	b.isTold("Seat " + name + " is held for you")
}

func (b shopper) pay(manner string) {
	b.t.Helper()
	b.await(fmt.Sprintf("document.querySelector('[name=manner]').value = %q", manner))
	b.click("button")
}

// refuseOnce gives the first of each request a turn that is beyond the client's timeout, and cuts the page's wait for it short.
const refuseOnce = `{
	const [send, later, refused] = [fetch, setTimeout, new Set()];
	window.setTimeout = (then, ms) => later(then, ms >= 100000 ? 0 : ms);
	window.fetch = async (url, init) => {
		if (!/v1.(call|objects)/.test(url) || refused.has(url)) return send(url, init);
		refused.add(url);
		return new Response('{"outcome":"refused","code":"overloaded"}', { status: 429, headers: { "Retry-After": "100" } });
	};
}`

func TestStorefrontOpensUnderOverloadAndSaysWhenToTryAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	findBrowser(t)
	ann := startStorefront(t).signIn("ann", "osaka", 0, refuseOnce)
	ann.isTold("This page will try again in 10")
	ann.awaitCount(seat("B5")+".free[aria-disabled=false]", 1)
	ann.click(seat("B5"))
	ann.isTold("Please try again in 10")
	ann.hold("B5")
}

func TestStorefrontInTwoBrowsersWhileAProxyDies(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	findBrowser(t)
	s := startStorefront(t)
	s.change("show/aurora/door", "gap_ms", 100)
	for section, seconds := range map[string]int{"front": 3600, "stalls": 3600, "balcony": 1} {
		s.change("show/aurora/section/"+section, "hold_seconds", seconds)
	}
	ann, bob := s.signIn("ann", "osaka", 0), s.signIn("bob", "frankfurt", time.Hour)
	bob.do(chromedp.EmulateViewport(360, 780))
	bob.await("document.documentElement.scrollWidth <= 360")

	t.Log("Each sees the other's hold. Bob uses his keyboard.")
	ann.hold("B5")
	bob.sees("B5", "held")
	bob.awaitText("#cart:not([hidden])", "Your seats")
	bob.do(chromedp.KeyEvent(kb.Tab + kb.Tab + kb.ArrowDown + kb.ArrowRight + kb.Enter))
	bob.sees("B3", "mine")
	ann.sees("B3", "held")

	t.Log("Ann's proxy dies, and both reach for one seat.")
	victim := s.proxyOf(ann)
	check(t, syscall.Kill(victim.PID, syscall.SIGKILL))
	winner, loser := race(ann, bob, "B6")
	winner.sees("B6", "mine")
	loser.sees("B6", "held")
	winner.click(seat("B6"))
	loser.sees("B6", "free")
	winner.sees("B6", "free")

	t.Log("Ann's hold in the balcony expires, and Bob can have the seat.")
	ann.hold("H1")
	s.awaitFree("show/aurora/section/balcony")
	s.change("show/aurora/section/balcony", "hold_seconds", 3600)
	ann.hold("H2")
	ann.sees("H2", "mine")
	ann.sees("H1", "free")
	bob.sees("H2", "held")
	bob.hold("H1")

	t.Log("Ann takes four seats, and gets no fifth from a browser in another region.")
	ann.hold("B6")
	ann.hold("E7")
	annAbroad := s.signIn("ann", "seoul", -time.Hour)
	annAbroad.awaitCount("#holds li", 4)
	annAbroad.click(seat("A1"))
	annAbroad.isTold("4 tickets at most")

	t.Log("She pays, the bank says so twice, and the warehouse gets one order.")
	ann.click("#checkout")
	annAbroad.awaitText("#orders", "To pay")
	ann.click("#orders a")
	ann.pay("twice")
	ann.awaitText("#orders .paid", "Paid")
	bob.sees("B5", "sold")
	bob.sees("E7", "sold")
	s.awaitMessage("warehouse", "guest::ann")

	t.Log("Bob pays for an order that he has cancelled, and is refunded.")
	bob.click("#checkout")
	bob.await("window.bank = orders.querySelector('a:focus')?.href")
	bob.awaitReady("#orders button")
	bob.do(chromedp.KeyEvent(kb.Tab + kb.Enter))
	ann.sees("B3", "free")
	bob.await("location = window.bank")
	bob.pay("prompt")
	bob.awaitText("#orders", "refunded")
	s.awaitMessage("refunds", "16500")
	s.awaitMessage("warehouse", "guest::ann")

	t.Log("A shopper's own token gets her no further than the page does.")
	s.attack()

	t.Log("With no proxy left, the page says that its map is stale.")
	ann.awaitText("#link", "Live")
	ann.await("stale.hidden")
	for _, p := range s.Proxies {
		if p.Name != victim.Name {
			check(t, syscall.Kill(p.PID, syscall.SIGKILL))
		}
	}
	ann.await("stale.checkVisibility()")
}

// race sends both calls whatever the pages show by then, so that it is the cluster that decides.
func race(a, b shopper, name string) (winner, loser shopper) {
	shoppers := []shopper{a, b}
	for _, s := range shoppers {
		s.await(fmt.Sprintf("(s => (told = [], s.ariaDisabled = false, s.click(), true))(document.querySelector(%q))", seat(name)))
	}
	for _, s := range shoppers {
		s.isTold(name)
	}
	if won, _ := chromedp.Run(a.ctx, chromedp.Evaluate[bool]("told.join().includes('held for you')")); !won {
		a, b = b, a
	}
	a.isTold("held for you")
	b.isTold("has been taken")
	return a, b
}

func (s *storefront) awaitFree(section string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), waitLimit)
	defer cancel()
	for event, err := range s.admin.Watch(ctx, section) {
		check(s.t, err)
		if strings.Contains(string(event.Value), `"taken":{}`) {
			return
		}
	}
	s.t.Fatalf("a seat of %s stays taken", section)
}

// attack tries what only the whole system can refuse. The procedures' own tests have more.
func (s *storefront) attack() {
	ctx := s.t.Context()
	_, token := s.fetch(http.MethodPost, s.url+"login?"+url.Values{"name": {"bob"}}.Encode())
	bob, own := s.clientWith(token), "show/aurora/account/guest::bob"
	_, err := bob.Get(ctx, own)
	check(s.t, err)
	errs := map[string]error{}
	_, errs["read Ann's account"] = bob.Get(ctx, "show/aurora/account/guest::ann")
	_, errs["write his own"] = bob.Put(ctx, own, 1)
	_, errs["confirm a payment"] = bob.Call(ctx, "storefront.confirm", client.Call{Write: []string{own, "payment/1"}})
	for attempt, err := range errs {
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != http.StatusForbidden {
			s.t.Errorf("Bob tried to %s, and got %v", attempt, err)
		}
	}
	// Holds are kept by their operation IDs. A second under the same ID would hide the first from the count.
	id := client.WithID(client.NewID())
	for i, name := range []string{"G1", "G2"} {
		_, err := bob.Call(ctx, "storefront.hold", client.Call{Write: []string{own, "show/aurora/section/stalls"}, Args: map[string]string{"seat": name}}, id)
		if (err == nil) != (i == 0) {
			s.t.Errorf("hold %d under one ID: %v", i+1, err)
		}
	}
	if status, _ := s.fetch(http.MethodPost, s.url+"warehouse"); status != http.StatusUnauthorized {
		s.t.Errorf("the warehouse answers an unsigned message with %d", status)
	}
}
