package server

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev/loopback"
)

// It cannot know that no copy of it has founded the cluster meanwhile, or that its machine was not rolled back.
func TestTheFolderThatWasJustMadeTakesNoCommandUntilItIsConfirmed(t *testing.T) {
	config := Config{Dir: t.TempDir(), Listen: loopback.ForTest(t), PeerListen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	created, err := NewBootstrapConfig(atlas.DefaultSettings(), time.Hour)
	check(t, err)
	check(t, Bootstrap(config.Dir, atlas.JoinRequest{Name: "a", Region: "north", Addr: "127.0.0.1:1", URL: "https://127.0.0.1:2"}, created))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, config); stop() }()
	defer func() { stop(); check(t, <-ended) }()

	trust, err := created.ClientTLS()
	check(t, err)
	c, err := client.New(client.Config{URLs: []string{"https://" + config.Listen}, Token: created.AdminToken, TLS: trust, Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	status, err := c.Status(ctx)
	check(t, err)
	if len(status.Outages) == 0 || !strings.Contains(strings.Join(status.Outages[0].Commands, ""), "confirm-disk a") {
		t.Fatalf("it does not wait for an operator: %+v", status.Outages)
	}
	_, err = c.ConfirmDisk(ctx, "a")
	check(t, err)
	_, err = c.CreateJoinToken(ctx, time.Hour)
	check(t, err)
}

// Clients are told the recorded URL, and would get a certificate for the other.
func TestAStartWithAnotherURLIsRefused(t *testing.T) {
	config := Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", PeerListen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	created, err := NewBootstrapConfig(atlas.DefaultSettings(), time.Hour)
	check(t, err)
	config.Self = atlas.JoinRequest{Name: "a", Region: "north", Addr: "127.0.0.1:1", URL: "https://old.test:2"}
	check(t, Bootstrap(config.Dir, config.Self, created))
	stopped, stop := context.WithCancel(t.Context())
	stop()
	check(t, Run(stopped, config))
	config.Self.URL = "https://new.test:2"
	if err := Run(stopped, config); err == nil || !strings.Contains(err.Error(), "joined with --advertise-url https://old.test:2") {
		t.Errorf("a start with another URL: %v", err)
	}
}
