// Package storefront is a shop page whose shoppers talk to Fletch themselves. This file sets a
// cluster up for it, and serves the page. No request for a seat passes through here.
package storefront

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/storefront/standin"
)

// Module is the name under which Source is deployed.
const Module = "storefront"

var (
	// Source has the shop's procedures.
	//go:embed storefront.star
	Source string
	// Show has the first objects of a show, by their keys.
	//go:embed show.json
	Show []byte
	//go:embed page
	files embed.FS
)

// Config says where the shop and its cluster are.
type Config struct {
	Origin     string // where the page will be served, like http://127.0.0.1:8080
	AdminToken string // used only while the shop opens
	Regions    []Region
}

// Region is a place where a shopper can be, and the proxies that she uses there, nearest first.
type Region struct {
	Name string   `json:"name"`
	URLs []string `json:"urls"`
}

// Open sets the cluster up, and returns what to serve at the origin. It keeps what has been sold before.
func Open(ctx context.Context, config Config) (http.Handler, error) {
	admin, err := client.New(client.Config{URLs: config.Regions[0].URLs, Token: config.AdminToken})
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	page, err := fs.Sub(files, "page")
	if err != nil {
		return nil, err
	}
	s := setup{config, admin, http.NewServeMux()}
	s.mux.Handle("GET /", http.FileServerFS(page))
	s.mux.HandleFunc("GET /regions.json", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(config.Regions) })

	var all errgroup.Group
	for _, step := range []func(context.Context) error{s.deploy, s.createShow, s.allowOrigin, s.trustLogin, s.connectBank, s.connectWarehouse} {
		all.Go(func() error { return step(ctx) })
	}
	if err := all.Wait(); err != nil {
		return nil, fmt.Errorf("opening the storefront: %w", err)
	}
	return s.mux, nil
}

// Opening is the value with which Open creates a key, or nil if it does not.
func Opening(key string) json.RawMessage {
	var objects map[string]json.RawMessage
	if json.Unmarshal(Show, &objects) != nil {
		return nil
	}
	return objects[key]
}

// setup has a method for each thing that an operator would do once, with the fletch command.
type setup struct {
	Config
	admin *client.Client
	mux   *http.ServeMux
}

func (s setup) deploy(ctx context.Context) error {
	_, err := s.admin.Deploy(ctx, Module, Source)
	return err
}

func (s setup) createShow(ctx context.Context) error {
	txn := client.Txn{If: map[string]uint64{}}
	if err := json.Unmarshal(Show, &txn.Put); err != nil {
		return err
	}
	for key := range txn.Put {
		txn.If[key] = 0
	}
	_, err := s.admin.Txn(ctx, txn)
	if client.OutcomeOf(err) == client.Rejected {
		return nil // it is on sale already
	}
	return err
}

func (s setup) allowOrigin(ctx context.Context) error {
	origins, err := s.admin.Origins(ctx)
	if err != nil || slices.Contains(origins, s.Origin) {
		return err
	}
	return s.admin.SetOrigins(ctx, append(origins, s.Origin)...)
}

func (s setup) trustLogin(ctx context.Context) error {
	login, err := standin.NewLogin()
	if err != nil {
		return err
	}
	s.mux.Handle("POST /login", login)
	_, err = s.admin.PutIssuer(ctx, "storefront-login", login.Issuer())
	return err
}

// connectBank gives the bank a token that can confirm payments and do nothing else, and an endpoint for refunds.
func (s setup) connectBank(ctx context.Context) error {
	const name = "storefront-bank"
	_ = s.admin.RevokeToken(ctx, name) // an earlier run may have left one
	token, err := s.admin.CreateToken(ctx, client.TokenSpec{
		Name: name, Scopes: []string{"call"}, Procedures: []string{Module + ".confirm"}, Prefixes: []string{"show/", "payment/"},
	})
	if err != nil {
		return err
	}
	shop, err := client.New(client.Config{URLs: s.Regions[0].URLs, Token: token.Secret})
	if err != nil {
		return err
	}
	bank := standin.Bank{Shop: shop}
	s.mux.HandleFunc("GET /bank", bank.Ask)
	s.mux.HandleFunc("POST /bank", bank.Pay)
	return s.receive(ctx, name, "/refunds")
}

func (s setup) connectWarehouse(ctx context.Context) error {
	return s.receive(ctx, "storefront-warehouse", "/warehouse")
}

// receive registers an endpoint, and puts an inbox at its address.
func (s setup) receive(ctx context.Context, name, path string) error {
	endpoint, err := s.admin.PutEndpoint(ctx, client.Endpoint{Name: name, URL: s.Origin + path})
	if err != nil {
		return err
	}
	inbox, err := standin.NewInbox(endpoint)
	if err != nil {
		return err
	}
	s.mux.HandleFunc("POST "+path, inbox.Receive)
	s.mux.HandleFunc("GET "+path, inbox.Show)
	return nil
}
