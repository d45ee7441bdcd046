package e2e

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/client/allot"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

// The event in Osaka is the control.
func TestAShopperCanBuyFromABlockWhoseKeyHasNoRegion(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	office, admin := c.at("osaka-1"), c.terminal("osaka-1", c.Token)
	_, err := office.Deploy(within(t), shop.Module, shop.PlainSource)
	check(t, err)
	admin.types("deploy --library allot", 0, "")
	key, err := issuer.NewKey("ES256")
	check(t, err)
	_, err = office.PutIssuer(within(t), "login", client.IssuerSpec{Issuer: "login", Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key)})
	check(t, err)
	token, err := key.Token("ann", time.Hour, map[string]any{"iss": "login"})
	check(t, err)
	buyer := allot.Buyer{Client: connect(t, client.Config{Token: token, URLs: []string{c.Process("osaka-1").URL}}), Cart: "cart/ann@osaka"}
	admin.types("put cart/ann@osaka "+string(shop.NewCart()), 0, "")
	for _, home := range []string{"@osaka", ""} {
		block, counter, prices := "event/7/block/0"+home, "event/7/counter"+home, "event/7/prices"+home
		admin.types("put "+block+" "+string(shop.NewBlock(7, 0, 150)), 0, "")
		admin.types("put "+counter+" "+string(shop.NewCounter(7)), 0, "")
		admin.types("put "+prices+" "+string(shop.NewPrices(7)), 0, "")
		admin.types("call allot.open_event -w "+prices+` --args {"regions":["osaka"]}`, 0, "")
		admin.types("call allot.open_block -w "+block+" -r "+counter+" -r "+prices, 0, "")
		if _, err := buyer.Checkout(within(t), 1, block); err != nil {
			t.Errorf("%s: %v", block, err)
		}
	}
}
