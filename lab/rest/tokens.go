package rest

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/allow"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/workload"
)

// Tokens are shoppers' own JWTs, one for each cart. They are signed beforehand, and no proxy
// has seen one before its shopper's first operation.
type Tokens struct {
	rules  allow.Rules
	byCart map[string]*shopper // by the cart's key
	bySeat map[seat][]*shopper
}

type seat struct{ region, proxy int }

type shopper struct {
	user  object.User
	token string
}

// SignTokens logs in all of a generator's shoppers.
func SignTokens(key *issuer.Key, shoppers *workload.Shoppers) (*Tokens, error) {
	module, err := procedure.Compile(shop.Module, shop.Source)
	if err != nil {
		return nil, err
	}
	t := &Tokens{rules: module.Rules(), byCart: map[string]*shopper{}, bySeat: map[seat][]*shopper{}}
	var signers errgroup.Group
	signers.SetLimit(runtime.GOMAXPROCS(0))
	for _, at := range shoppers.Seats() {
		usual := seat{at.Region, at.Proxy}
		for number := range shoppers.CartsAt(at.Region, at.Proxy) {
			s := &shopper{user: object.User{Subject: strconv.Itoa(number)}}
			t.byCart[shop.CartKey(number, workload.RegionName(at.Region))] = s
			t.bySeat[usual] = append(t.bySeat[usual], s)
			signers.Go(func() (err error) {
				sub := s.user.Subject
				s.token, err = key.Token(sub, 24*time.Hour, map[string]any{"email": "shopper-" + sub + "@example.com", "email_verified": true})
				return err
			})
		}
	}
	return t, signers.Wait()
}

// of returns the token of an operation's shopper. It is empty if the shop allows her no such
// thing, as with a basket or a new price, or if the operation is the lab's own.
func (t *Tokens) of(op *workload.Op) string {
	if t == nil || op.Kind > workload.Checkout {
		return ""
	}
	s := t.shopperOf(op)
	if s == nil {
		return ""
	}
	if op.Call == nil {
		return s.tokenIf(t.rules.MayRead(&s.user, op.Keys[0]))
	}
	call := op.Operation
	call.User = &s.user
	_, allowed := t.rules.MayCall(&call)
	return s.tokenIf(allowed && call.Call.Module == shop.Module)
}

// shopperOf is the owner of the operation's cart. One without a cart comes from any shopper of its proxy.
func (t *Tokens) shopperOf(op *workload.Op) *shopper {
	if first := string(op.Keys[0]); strings.HasPrefix(first, "cart/") {
		return t.byCart[first]
	}
	return t.anyAt(seat{op.Region, op.Usual})
}

func (t *Tokens) anyAt(usual seat) *shopper {
	all := t.bySeat[usual]
	if len(all) == 0 {
		return nil
	}
	return all[rand.IntN(len(all))]
}

func (s *shopper) tokenIf(allowed bool) string {
	if !allowed {
		return ""
	}
	return s.token
}
