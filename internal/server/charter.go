package server

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/trust"
)

// Charter is what a cluster is founded from. All of it is secret.
type Charter struct {
	Settings   atlas.Settings `json:"settings"`
	Authority  []byte         `json:"authority"`
	AdminToken string         `json:"admin_token"`
	JoinToken  string         `json:"join_token"`
	Tokens     []atlas.Token  `json:"tokens"` // the atlas's records of those two
}

// NewCharter makes a new cluster's authority and tokens. The join token is good
// for joinFor, or for ever if that is 0.
func NewCharter(settings atlas.Settings, joinFor time.Duration) (*Charter, error) {
	if n := settings.Replicas; n != 3 && n != 5 && n != 7 {
		return nil, fmt.Errorf("a shelf has 3, 5 or 7 replicas, not %d", n)
	}
	if settings.Receipts <= 0 || settings.Patience <= 0 || settings.Mourning < settings.Patience {
		return nil, errors.New("receipts and patience must be positive, and mourning no shorter than patience")
	}
	authority, err := trust.NewAuthority()
	if err != nil {
		return nil, err
	}
	var expires object.Millis
	if joinFor != 0 {
		expires = object.Millis(time.Now().Add(joinFor).UnixMilli())
	}
	joinSecret, join, err := trust.NewJoinToken("first-join", authority, expires)
	if err != nil {
		return nil, err
	}
	adminSecret, admin := trust.NewToken("admin", atlas.ScopeRead|atlas.ScopeWrite|atlas.ScopeCall|atlas.ScopeAdmin, nil, 0)
	return &Charter{settings, authority, adminSecret, joinSecret, []atlas.Token{admin, join}}, nil
}

// ClientTLS is what a client needs to trust the cluster's proxies.
func (c *Charter) ClientTLS() (*tls.Config, error) {
	certificate, err := trust.CertificatePEM(c.Authority)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, nil
}

// Found lays down the data folder of a cluster's first proxy, which Run then
// brings to life. Run itself never founds, so a lost disk cannot split a cluster.
func Found(dir string, founder atlas.Applicant, charter *Charter) (err error) {
	if err := checkApplicant(founder); err != nil {
		return err
	}
	f, err := openFolder(dir, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.store.Close()) }()
	if f.atlas != nil {
		return fmt.Errorf("%s already belongs to a cluster: start it with fletch serve, or choose an empty folder", dir)
	}
	founder.PublicKey = f.key.Public()
	if err := f.adopt(atlas.Found(founder, charter.Settings, charter.Authority, charter.Tokens...)); err != nil {
		return err
	}
	return f.publishAuthority()
}
