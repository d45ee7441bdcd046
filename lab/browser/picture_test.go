package browser

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// go test -C lab ./browser -run Pictures -pictures /tmp, and then copy storefront.png to docs.
var pictures = flag.String("pictures", "", "save pictures of the storefront in this folder")

func TestPicturesOfTheStorefront(t *testing.T) {
	if *pictures == "" {
		t.Skip("this only takes pictures, with -pictures")
	}
	s := startStorefront(t)
	s.fill("front", "A3 A4 A5 A6 B1 B2 B7 B8 B9 C5 C6 C7 C8", "A7 A8 C2 C3")
	s.fill("stalls", "D3 D4 D7 D8 D9 D10 E1 E2 F9 F10 G5 G6", "D12 E10 E11 F3 F4 F5")
	s.fill("balcony", "H6 H7 J1 J2", "H10 H11")
	s.change("show/aurora/door", "joined", 41)
	s.change("show/aurora/door", "gap_ms", 15_000)
	ann := s.signIn("ann", "frankfurt", 0)
	ann.pose("waiting")
	ann.hold("B4")
	ann.hold("B5")
	ann.click("#checkout")
	ann.pose("unpaid")
	ann.click("#orders a")
	ann.pose("bank")
	ann.pay("prompt")
	ann.sees("B4", "bought")
	ann.click(seat("E6"))
	ann.click(seat("E7"))
	ann.pose("storefront")
	ann.do(chromedp.Navigate(s.url + "warehouse"))
	ann.pose("warehouse")
	ann.do(chromedp.Navigate(s.url))
	ann.pose("login")
}

// fill makes a section look as if others had been shopping.
func (s *storefront) fill(section, sold, held string) {
	taken := map[string]string{}
	for state, seats := range map[string]string{"sold": sold, "held": held} {
		for name := range strings.FieldsSeq(seats) {
			taken[name] = state
		}
	}
	s.change("show/aurora/section/"+section, "taken", taken)
}

func (b shopper) pose(name string) {
	time.Sleep(5 * time.Second) // for the notice to fade
	b.do(chromedp.EmulateViewport(360, 780))
	b.photograph(filepath.Join(*pictures, name+"-phone.png"))
	b.do(chromedp.EmulateViewport(1140, 790, chromedp.EmulateScale(1.5)))
	b.photograph(filepath.Join(*pictures, name+".png"))
}
