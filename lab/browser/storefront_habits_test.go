package browser

import (
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// These are the things that real shoppers do, and that a script which waits for each answer does not.
func TestStorefrontWithHastyShoppers(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	findBrowser(t)
	shared := startStorefront(t)
	shared.change("show/aurora/door", "gap_ms", 1)
	for _, habit := range []struct {
		name string
		play func(*storefront)
	}{
		{"two clicks on Check out make one order", checkOutTwice},
		{"two clicks release one seat, and hold one", releaseTwice},
		{"a phone shows what has become of each payment", payTwiceOnAPhone},
		{"a phone tells of a seat that is not in her order", holdAfterCheckingOutOnAPhone},
		{"names that read alike are one account", signInAlike},
		{"any name can sign in", signInWithOddNames},
		{"a slow checkout shows its progress", checkOutWhilePaused},
	} {
		t.Run(habit.name, func(t *testing.T) {
			s := *shared
			s.t = t
			habit.play(&s)
		})
	}
}

// clickTwice clicks one spot near the right end of an element, whatever is there by the second time.
// That comes as soon as the page shows some condition, which is the worst moment.
func (b shopper) clickTwice(selector, condition string) {
	b.t.Helper()
	b.awaitReady(selector)
	spot, err := chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](fmt.Sprintf("(r => [r.right - 12, r.top + r.height / 2])(document.querySelector(%q).getBoundingClientRect())", selector)))
	check(b.t, err)
	b.do(chromedp.MouseClickXY(spot[0], spot[1]))
	b.await(condition)
	b.do(chromedp.MouseClickXY(spot[0], spot[1]))
}

// countCalls counts the different calls that a page has begun, so that a test need not wait for one that must not come.
// It also stretches the page's pause after a change, since a test on a busy machine may be slower than any double click.
const countCalls = `{
	const [send, later] = [fetch, setTimeout];
	window.calls = new Set();
	window.setTimeout = (then, ms) => later(then, ms === 500 ? 1500 : ms);
	window.fetch = (url, init) => {
		if (url.includes("/v1/call/")) calls.add(new Headers(init.headers).get("Idempotency-Key"));
		return send(url, init);
	};
}`

func (b shopper) hasCalled(times int) {
	b.t.Helper()
	b.awaitCount("[data-locked], [aria-busy]", 0)
	if calls, err := chromedp.Run(b.ctx, chromedp.Evaluate[int]("calls.size - 1")); calls != times { // one was to join
		b.t.Fatalf("she has made %d calls, not %d (%v)", calls, times, err)
	}
}

// shown saves a picture, with -pictures.
func (b shopper) shown(name string) {
	if *pictures != "" {
		b.photograph(filepath.Join(*pictures, name+".png"))
	}
}

func checkOutTwice(s *storefront) {
	ann := s.signIn("ann", "osaka", 0, countCalls)
	ann.hold("A1")
	ann.clickTwice("#checkout", "orders.children.length")
	ann.hasCalled(2)
	ann.awaitText("#orders", "To pay")
}

func releaseTwice(s *storefront) {
	bob := s.signIn("bob", "osaka", 0, countCalls)
	for _, name := range []string{"B1", "B2", "B3"} {
		bob.hold(name)
	}
	bob.clickTwice("#holds button", "holds.children.length == 2")
	bob.hasCalled(4)

	bob.clickTwice(seat("B4"), "holds.children.length == 3")
	bob.hasCalled(5)

	bob.await("(holds.querySelector('button').focus(), true)")
	bob.do(chromedp.KeyEvent(kb.Enter))
	bob.awaitCount("#holds li", 2)
	bob.do(chromedp.KeyEvent(kb.Enter))
	bob.hasCalled(6)
	bob.sees("B3", "mine")
	bob.sees("B4", "mine")
}

func checkOutWhilePaused(s *storefront) {
	cat := s.signIn("cat", "osaka", 0, countCalls)
	cat.hold("C1")
	cat.awaitReady("#checkout")
	signal := func(signal syscall.Signal) {
		for _, p := range s.Proxies {
			check(s.t, syscall.Kill(p.PID, signal))
		}
	}
	signal(syscall.SIGSTOP)
	defer signal(syscall.SIGCONT)
	cat.clickTwice("#checkout", "checkout.ariaBusy && notice.textContent.includes('Still working')")
	cat.shown("progress")
	signal(syscall.SIGCONT)
	cat.isTold("ready for payment")
	cat.hasCalled(2)
	cat.awaitText("#orders", "To pay")
}

// seesAtOnce waits for a text that is on the screen without scrolling.
func (b shopper) seesAtOnce(selector, text string) {
	b.t.Helper()
	b.awaitText(selector, text)
	b.await(fmt.Sprintf("(r => r.height > 0 && r.top >= 0 && r.bottom <= innerHeight && r.right <= innerWidth)(document.querySelector(%q).getBoundingClientRect())", selector))
}

func payTwiceOnAPhone(s *storefront) {
	dan := s.signIn("dan", "osaka", 0)
	dan.do(chromedp.EmulateViewport(360, 640))
	dan.hold("D1")
	dan.click("#checkout")
	dan.click("#orders a")
	dan.pay("never")
	dan.seesAtOnce("#payment", "Waiting for the bank")
	dan.shown("unconfirmed-phone")
	dan.click("#orders a")
	dan.pay("prompt")
	dan.seesAtOnce("#payment", "Seat D1 is yours")
	dan.shown("paid-phone")

	dan.await("(history.back(), true)")
	dan.awaitText("form", "No real money moves")
	dan.await("(document.querySelector('button').click(), true)") // chromedp finds no element of a page from the browser's cache
	dan.seesAtOnce("#payment", "€85 has been refunded")
	dan.awaitText("#orders", "€85 has been refunded")
	dan.awaitText("#orders .paid", "Paid")
	dan.shown("paid-twice-phone")
	dan.await("(orders.scrollIntoView(), true)")
	dan.shown("paid-twice-orders-phone")
}

// tapsBottom taps whatever is at the bottom of the screen, once that has a text.
func (b shopper) tapsBottom(text string) {
	b.t.Helper()
	const x, y = 100, 595
	b.await(fmt.Sprintf("(e => e?.innerText.includes(%q) && !e.closest('[data-locked]'))(document.elementFromPoint(%d, %d).closest('a, button'))", text, x, y))
	b.do(chromedp.MouseClickXY(x, y))
}

func holdAfterCheckingOutOnAPhone(s *storefront) {
	eve := s.signIn("eve", "osaka", 0)
	eve.do(chromedp.EmulateViewport(360, 640))
	eve.hold("E5")
	eve.tapsBottom("Check out E5")
	eve.sees("E5", "ordered")
	eve.hold("E6")
	eve.seesAtOnce("#left-out", "E6 is not in this order")
	eve.await(fmt.Sprintf("new Set([%q, %q].map((s) => getComputedStyle(document.querySelector(s)).boxShadow)).size == 2", seat("E5"), seat("E6")))
	eve.shown("left-out-phone")
	eve.do(chromedp.EmulateViewport(1440, 860))
	eve.shown("left-out")
	eve.do(chromedp.EmulateViewport(360, 640))
	eve.tapsBottom("for E5")
	eve.pay("prompt")
	eve.seesAtOnce("#payment", "Seat E5 is yours.  E6 is not in this order")
	eve.shown("left-out-paid-phone")
	eve.tapsBottom("Check out E6")
	eve.tapsBottom("for E6")
	eve.pay("prompt")
	eve.sees("E5", "bought")
	eve.sees("E6", "bought")
}

func (b shopper) becomes(s *storefront, name string) {
	b.do(chromedp.Navigate(s.url + "?" + url.Values{"name": {name}, "region": {"osaka"}}.Encode()))
}

func signInAlike(s *storefront) {
	b := s.signIn("zoë lee", "osaka", 0)
	b.hold("E1")
	for _, name := range []string{"Zoë Lee", " ZOË  LEE ", "zoe\u0308\u00a0lee", "ｚｏë lee"} {
		b.becomes(s, name)
		b.sees("E1", "mine")
	}
	b.becomes(s, "zoe lee")
	b.sees("E1", "held")
	b.await(`who.innerText.startsWith("zoe lee")`)
}

func signInWithOddNames(s *storefront) {
	long := strings.Repeat("Ж", 39)
	b := s.signIn(long+"а", "osaka", 0)
	b.do(chromedp.EmulateViewport(360, 640))
	b.hold("F1")
	b.await("document.documentElement.scrollWidth <= 360")
	b.shown("long-name-phone")
	for _, name := range []string{long + "б", strings.Repeat("界", 40), strings.Repeat("/", 40), strings.Repeat("a", 300), "<b>🎫</b>", "👨\u200d👩\u200d👧"} {
		b.becomes(s, name)
		b.awaitText("#who", name)
		b.sees("F1", "held")
		b.awaitText("#cart:not([hidden])", "Your seats")
	}
	for _, name := range []string{"  ", "zo\u200be lee"} {
		b.becomes(s, name)
		b.seesAtOnce("#refusal", "Please choose another")
	}
	b.shown("refused-name-phone")
}
