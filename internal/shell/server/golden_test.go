package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/internal/golden"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// The folder has Pebble's own files, the proxy's key and the authority's. Those keys guard nothing.
func TestGoldenDataFoldersStillServe(t *testing.T) {
	const tokenFile = "admin-token"
	create := func(dir string) {
		config, err := NewBootstrapConfig(atlas.DefaultSettings(), 0)
		check(t, err)
		check(t, Bootstrap(dir, atlas.JoinRequest{Name: "a", Region: "north", Addr: "127.0.0.1:1", URL: "https://127.0.0.1:2"}, config))
		check(t, os.WriteFile(filepath.Join(dir, tokenFile), []byte(config.AdminToken), 0o600))
	}
	golden.Sample(t, "data-folder", create, func(dir string) error {
		token, noToken := os.ReadFile(filepath.Join(dir, tokenFile))
		authority, noAuthority := os.ReadFile(filepath.Join(dir, pki.TrustFileName))
		trust := &tls.Config{RootCAs: x509.NewCertPool()}
		trust.RootCAs.AppendCertsFromPEM(authority)
		config := Config{Dir: dir, Listen: loopback.ForTest(t), PeerListen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
		c, err := client.New(client.Config{URLs: []string{"https://" + config.Listen}, Token: string(token), TLS: trust, Timeout: time.Minute})
		if err := errors.Join(noToken, noAuthority, err); err != nil {
			return err
		}
		defer c.Close()
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() { ended <- Run(ctx, config); stop() }()
		if err = errors.Join(os.Chmod(dir, 0o700), RequestDiskConfirmation(ctx, dir, "a")); err == nil {
			_, err = c.Tokens(ctx)
		}
		stop()
		return errors.Join(<-ended, err)
	})
}

// The answer is JSON, so the names of its fields are the format.
func TestGoldenSurveys(t *testing.T) {
	golden.Check(t, "surveys", func(s *golden.Sheet) {
		s.Line("the question: %s", replicasQuestion)
		s.Fill(&node.ReplicaState{})
	})
}
