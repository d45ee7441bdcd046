package users

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

const (
	fetchTimeout = 5 * time.Second
	maxDocument  = 4 << 20
)

var web = &http.Client{
	// A kept connection of HTTP/2 that a firewall has forgotten would fail every fetch for a quarter of an hour.
	Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, ForceAttemptHTTP2: true, TLSHandshakeTimeout: fetchTimeout},
	Timeout:   fetchTimeout,
	CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		if len(earlier) > 3 {
			return errors.New("too many redirects")
		}
		return checkURL(next.URL)
	},
}

// checkURL demands TLS, since whoever can change an issuer's keys on their way can be any user.
func checkURL(u *url.URL) error {
	address, _ := netip.ParseAddr(u.Hostname())
	local := address.IsLoopback() || u.Hostname() == "localhost"
	if u.Scheme == "https" || u.Scheme == "http" && local {
		return nil
	}
	return fmt.Errorf("%q must be an https URL, or an http one of this machine", u.Redacted())
}

func get(ctx context.Context, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	if err := checkURL(request.URL); err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", request.URL.Redacted(), response.Status)
	}
	return io.ReadAll(io.LimitReader(plaintext.NewReader(response.Body), maxDocument))
}

// FetchKeys is ReadKeys for the JWK set at a URL, or that the OpenID configuration at a URL names.
// If some keys are known already, it leaves out the new ones for which there is no room, and does not refuse the set.
func FetchKeys(ctx context.Context, address string, known []byte) (KeySet, error) {
	if strings.HasSuffix(address, configurationPath) {
		found, err := fetchConfiguration(ctx, address)
		if err != nil {
			return KeySet{}, err
		}
		address = found.KeysURL
	}
	set, err := get(ctx, address)
	if err != nil {
		return KeySet{}, err
	}
	return chooseKeys(set, known)
}

// Discover checks an issuer's OpenID configuration, and returns its URL. That is kept in place of the keys', since they may move.
func Discover(ctx context.Context, issuer string) (string, error) {
	address := configurationURL(issuer)
	found, err := fetchConfiguration(ctx, address)
	if err == nil && found.Issuer != issuer {
		err = found.misplaced()
	}
	return address, err
}

const configurationPath = "/.well-known/openid-configuration"

func configurationURL(issuer string) string {
	return strings.TrimSuffix(issuer, "/") + configurationPath
}

type configuration struct {
	Issuer  string `json:"issuer"`
	KeysURL string `json:"jwks_uri"`
}

func (c configuration) misplaced() error {
	return fmt.Errorf("its OpenID configuration is for %.200q", c.Issuer)
}

func fetchConfiguration(ctx context.Context, address string) (found configuration, err error) {
	document, err := get(ctx, address)
	if err == nil && (json.Unmarshal(document, &found) != nil || configurationURL(found.Issuer) != address) {
		err = found.misplaced()
	}
	return found, err
}

// Refresher carries out the fetches that the core asks for. One that gets no list of keys changes nothing, so
// the known keys go on working. Any other ends those that are not listed, even if that leaves none.
type Refresher struct {
	store    func(*atlas.IssuerKeys) error
	log      *slog.Logger
	fetches  *prometheus.CounterVec
	underWay sync.Map // by the issuer's name
}

// NewRefresher makes a Refresher that hands the keys which have changed to store.
func NewRefresher(store func(*atlas.IssuerKeys) error, log *slog.Logger, registry prometheus.Registerer) *Refresher {
	fetches := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "fletch_issuer_fetches_total", Help: "Fetches of issuers' keys, by result: same, changed or failed.",
	}, []string{"result"})
	fetches.WithLabelValues("failed") // so that an alert sees the first
	return &Refresher{store: store, log: log, fetches: fetches}
}

// Start fetches an issuer's keys in the background, unless that is under way.
func (r *Refresher) Start(issuer atlas.Issuer) {
	if _, busy := r.underWay.LoadOrStore(issuer.Name, true); busy {
		return
	}
	go func() {
		defer r.underWay.Delete(issuer.Name)
		r.fetches.WithLabelValues(r.refresh(&issuer)).Inc()
	}()
}

func (r *Refresher) refresh(issuer *atlas.Issuer) (result string) {
	keys, err := FetchKeys(context.Background(), issuer.KeysURL, issuer.Keys)
	result = "same"
	if err == nil && !bytes.Equal(keys.Stored, issuer.Keys) {
		result = "changed"
		err = r.store(&atlas.IssuerKeys{Name: issuer.Name, Keys: keys.Stored, Replaces: issuer.Changed})
	}
	if err != nil {
		r.log.Warn("cannot refresh an issuer's keys; the known ones stay in use", "issuer", issuer.Name, "error", err)
		return "failed"
	}
	if result == "changed" {
		r.log.Info("an issuer's keys have changed", "issuer", issuer.Name, "keys", KeyIDs(keys.Stored))
	}
	if err := keys.Check(); err != nil {
		r.log.Warn("all of an issuer's tokens are refused", "issuer", issuer.Name, "error", err)
		return "failed"
	}
	if len(keys.LeftOut) > 0 {
		r.log.Warn("some of an issuer's keys cannot be used", "issuer", issuer.Name, "reasons", keys.LeftOut)
	}
	if keys.noRoom > 0 {
		return "failed"
	}
	return result
}
