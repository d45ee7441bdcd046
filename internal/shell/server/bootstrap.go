package server

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// BootstrapConfig is what a cluster is created from. All of it is secret.
type BootstrapConfig struct {
	Settings   atlas.Settings `json:"settings"`
	Authority  pki.Authority  `json:"authority"`
	AdminToken string         `json:"admin_token"`
	JoinToken  string         `json:"join_token"`
	Tokens     []atlas.Token  `json:"tokens"` // the atlas's records of those two
}

// NewBootstrapConfig makes a new cluster's authority and tokens. The join token is good
// for joinFor, or for ever if that is 0.
func NewBootstrapConfig(settings atlas.Settings, joinFor time.Duration) (*BootstrapConfig, error) {
	if err := checkSettings(settings); err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	var expires object.Millis
	if joinFor != 0 {
		expires = object.Millis(time.Now().Add(joinFor).UnixMilli())
	}
	joinSecret, join := pki.NewJoinToken("first-join", atlas.Authority{Began: atlas.FirstAuthority, Certificate: authority.Certificate}, expires)
	adminSecret, admin := pki.NewToken("admin", atlas.ScopeRead|atlas.ScopeWrite|atlas.ScopeCall|atlas.ScopeAdmin, nil, 0)
	return &BootstrapConfig{settings, authority, adminSecret, joinSecret, []atlas.Token{admin, join}}, nil
}

// ClientTLS is what a client needs to trust the cluster's proxies.
func (c *BootstrapConfig) ClientTLS() (*tls.Config, error) {
	certificate, err := x509.ParseCertificate(c.Authority.Certificate)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, nil
}

// Bootstrap lays down the data folder of a cluster's first proxy, which Run then
// starts. Run itself never creates a cluster, so a lost disk cannot split one in two. Nor can
// an old one: the first proxy takes no command until an operator has confirmed its disk.
func Bootstrap(dir string, first atlas.JoinRequest, bootstrapConfig *BootstrapConfig) (err error) {
	if err := checkJoinRequest(first); err != nil {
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
	first.PublicKey = f.key.Public()
	if err := pki.KeepFirstKey(dir, bootstrapConfig.Authority); err != nil {
		return explainDisk(dir, err)
	}
	if err := f.adopt(atlas.Bootstrap(first, bootstrapConfig.Settings, bootstrapConfig.Authority.Certificate, bootstrapConfig.Tokens...)); err != nil {
		return err
	}
	return pki.PublishTrust(dir, f.atlas)
}
