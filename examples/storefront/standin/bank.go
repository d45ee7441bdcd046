package standin

import (
	"context"
	"crypto/rand"
	"errors"
	"log"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/halden-market/fletch/client"
)

// Bank is a payment provider's hosted page. The shopper's browser tells it the account, the order
// and the amount, so any of them may be a lie. The bank vouches only for the money.
type Bank struct{ Shop *client.Client }

// Ask shows the form.
func (Bank) Ask(w http.ResponseWriter, r *http.Request) {
	amount, _ := strconv.Atoi(r.FormValue("amount"))
	render(w, "bank", map[string]any{"Amount": amount, "Back": back(r)})
}

// Pay takes the money, and sends the shopper back without waiting for the shop to hear of it.
func (b Bank) Pay(w http.ResponseWriter, r *http.Request) {
	amount, err := strconv.Atoi(r.FormValue("amount"))
	if err != nil || amount <= 0 {
		http.Error(w, "the amount is a number of cents, above 0", http.StatusBadRequest)
		return
	}
	confirmation := client.Call{
		Write: []string{r.FormValue("account"), "payment/" + rand.Text()},
		Args:  map[string]any{"order": r.FormValue("order"), "amount": amount},
	}
	for _, delay := range manners[r.FormValue("manner")] {
		time.AfterFunc(delay, func() { b.confirm(confirmation) })
	}
	http.Redirect(w, r, back(r)+"&paid="+url.QueryEscape(r.FormValue("order")), http.StatusSeeOther)
}

// manners are the ways in which the form can ask the bank to behave: when it will confirm.
var manners = map[string][]time.Duration{
	"prompt": {0},
	"twice":  {0, time.Second},
	"late":   {125 * time.Second},
	"never":  {},
}

// persistence is how long the bank tries to confirm a payment.
const persistence = 72 * time.Hour

// confirm outlasts an outage of the shop. Each try may have a new ID, since it is the payment's key that makes it count once.
func (b Bank) confirm(call client.Call) {
	for began := time.Now(); ; time.Sleep(time.Second) {
		_, err := b.Shop.Call(context.Background(), "storefront.confirm", call)
		if err == nil {
			return
		}
		log.Printf("the bank could not confirm %s: %v", call.Write[1], err)
		if isFinal(err) || time.Since(began) > persistence {
			return
		}
	}
}

// isFinal reports whether the call itself is at fault, as with an account that the payer has made up.
func isFinal(err error) bool {
	e, fromShop := errors.AsType[*client.Error](err)
	return !fromShop || e.Outcome == client.Rejected || e.Code == "invalid" || e.Code == "forbidden" || e.Code == "too_large"
}

func back(r *http.Request) string { return "/?" + r.FormValue("back") }
