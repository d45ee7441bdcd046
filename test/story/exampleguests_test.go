package story_test

import (
	"encoding/json"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/storefront"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
)

// sellOn makes another object the sale's block.
func (s *swamped) sellOn(key object.Key, value string) {
	s.MustPut(venue, key, value)
	s.block = key
	s.Advance(4 * time.Second)
	s.Expect(shopper, key, value)
}

// shop makes a call, and checks how many guests that and its follow-ups have been within some time.
func (s *swamped) shop(module, function, args string, within time.Duration, guests int, writes ...object.Key) {
	s.T.Helper()
	before := s.GuestsRun()
	s.Succeeded(s.Do(shopper, s.Call(module, function, writes, nil, []byte(args))))
	if s.Advance(within); s.GuestsRun()-before != guests {
		s.T.Errorf("%s has made %d guests, and not %d", function, s.GuestsRun()-before, guests)
	}
}

func TestTheStorefrontsHoldsAndTheirEndsGoAsGuests(t *testing.T) {
	runSwampedAt(t, format.Newest, func(s *swamped) {
		const account, section = "show/aurora/account/ann", "show/aurora/section/front"
		var show map[string]map[string]any
		if err := json.Unmarshal(storefront.Show, &show); err != nil {
			t.Fatal(err)
		}
		show[section]["hold_seconds"] = 1
		value, _ := json.Marshal(show[section])
		s.Deploy("osaka-1", "storefront", storefront.Source)
		s.MustPut(shopper, account, `{"admitted":true,"holds":{},"orders":[]}`)
		s.sellOn(section, string(value))
		s.shop("storefront", "hold", `{"seat":"A1"}`, 2*time.Second, 2, account, section)
		s.shop("storefront", "hold", `{"seat":"A1"}`, 0, 1, account, section)
		s.shop("storefront", "checkout", "", 0, 0, account) // it needs nothing of the sale
	})
}

func TestTheTutorialsHoldsAndLapsesGoAsGuests(t *testing.T) {
	page, err := os.ReadFile("../../docs/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	var source []byte
	for _, part := range regexp.MustCompile("(?s)```python\n# tickets.star\n(.*?)```").FindAllSubmatch(page, 2) {
		source = append(source, part[1]...)
	}
	runSwampedAt(t, format.Newest, func(s *swamped) {
		const account, block = "account/ann", "gig/1/block/a"
		s.Deploy("osaka-1", "tickets", string(source))
		s.MustPut(shopper, account, `{"holds":{},"orders":0}`)
		s.sellOn(block, `{"price":4500,"seats":["free"]}`)
		s.shop("tickets", "hold", `{"seat":0}`, 0, 1, account, block)
		s.shop("tickets", "checkout", "", time.Second, 0, account)                       // it needs nothing of the sale
		s.Expect(s.Holder("order/ann/1").Name, block, `{"price":4500,"seats":["held"]}`) // so that proxy knows of the sale
		s.shop("tickets", "lapse", "", 0, 1, "order/ann/1")
		s.Expect(shopper, block, `{"price":4500,"seats":["free"]}`)
	})
}
