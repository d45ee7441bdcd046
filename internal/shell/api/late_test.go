package api

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
)

// holdUp passes reads on. It keeps the first command, whose sender then gives up.
type holdUp struct {
	*harness
	giveUp func()
	line   string
}

func (u *holdUp) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Method == http.MethodGet {
		return u.harness.RoundTrip(req)
	}
	u.line = req.Method + " " + req.URL.RequestURI()
	u.giveUp()
	return nil, errors.New("held up")
}

type command func(context.Context, *client.Client) (client.Change, error)

// heldUp returns the request that the Go client makes for a command, for the test to deliver later.
func (h *harness) heldUp(do command) string {
	ctx, cancel := context.WithCancel(h.t.Context())
	defer cancel()
	u := &holdUp{harness: h, giveUp: cancel}
	c, err := client.New(client.Config{URLs: []string{"http://" + h.addr}, Token: adminSecret, Transport: u})
	must(h.t, err)
	if _, err := do(ctx, c); client.OutcomeOf(err) != client.Unknown {
		h.t.Fatalf("the command ends with %v", err)
	}
	return u.line
}

func TestALateConfirmationOfADiskDoesNotHoldForALaterRun(t *testing.T) {
	first, restarted := start(t, Config{}), start(t, Config{})
	late := first.heldUp(func(ctx context.Context, c *client.Client) (client.Change, error) {
		return c.ConfirmDisk(ctx, "osaka-1")
	})
	restarted.expect(restarted.send(late, ""), http.StatusBadRequest, "has restarted since")
	first.expect(first.send(late, ""), http.StatusOK, "count in full")
}

func TestALateRequestSparesALaterProxyOfTheName(t *testing.T) {
	for subject, commands := range map[string][]func(*client.Client, context.Context, string) (client.Change, error){
		"virginia-1": {(*client.Client).Leave, (*client.Client).Retire, (*client.Client).Remove, (*client.Client).ForceRemove},
		"virginia":   {(*client.Client).Drain},
	} {
		for _, do := range commands {
			h := start(t, Config{})
			late := h.heldUp(func(ctx context.Context, c *client.Client) (client.Change, error) { return do(c, ctx, subject) })
			next := h.Atlas().Edit()
			next.ProxyNamed("virginia-1").Joined = next.Version
			h.atlas.Store(next)
			h.expect(h.send(late, ""), http.StatusBadRequest, "virginia-1 has joined since")
		}
	}
}

func TestACommandIsNotDatedByAnOldAtlas(t *testing.T) {
	removeBehindACutOffProxy(t, script{behind: node.CaughtUp - node.Isolated})
}

func TestACommandIsNotDatedByAProxyThatHasJustBeenCutOff(t *testing.T) {
	removeBehindACutOffProxy(t, script{unled: true})
}

func removeBehindACutOffProxy(t *testing.T, cut script) {
	t.Helper()
	cutOff, current := start(t, Config{}), start(t, Config{})
	cutOff.play(cut)
	next := current.Atlas().Edit()
	next.ProxyNamed("virginia-1").Joined = next.Version
	current.atlas.Store(next)
	c, err := client.New(client.Config{URLs: []string{"http://" + cutOff.addr, "http://" + current.addr}, Token: adminSecret})
	must(t, err)
	defer c.Close()
	_, err = c.ForceRemove(t.Context(), "virginia-1")
	must(t, err)
}

func TestALateRecoveryOfTheAtlasSparesALaterOutageOfTheSameVersion(t *testing.T) {
	h := start(t, Config{})
	late := h.heldUp(func(ctx context.Context, c *client.Client) (client.Change, error) {
		return c.RecoverAtlas(ctx, []string{"seoul-1"})
	})
	h.play(script{ledAt: time.Minute})
	h.expect(h.send(late, ""), http.StatusBadRequest, "has had a leader since")
	h.expectUntouched()
}

func TestALateRecoverySparesALaterOutage(t *testing.T) {
	for _, do := range []command{
		func(ctx context.Context, c *client.Client) (client.Change, error) { return c.Recover(ctx, 1, true) },
		func(ctx context.Context, c *client.Client) (client.Change, error) {
			return c.RecoverAtlas(ctx, []string{"seoul-1"})
		},
	} {
		h := start(t, Config{})
		strand := func(stranded bool) {
			next := h.Atlas().Edit()
			next.Shelves = []atlas.Shelf{{ID: 1, Home: 1, State: atlas.Open, Stranded: stranded}}
			next.Stamp(h.Atlas())
			h.atlas.Store(next)
		}
		strand(true)
		late := h.heldUp(do)
		strand(false)
		strand(true)
		h.expect(h.send(late, ""), http.StatusBadRequest, "has changed since")
		h.expectUntouched()
		_, err := do(t.Context(), h.client(adminSecret))
		must(t, err)
	}
}

func TestARecoveryOfTheAtlasCountsFromTheStatusOfItsOwnProxy(t *testing.T) {
	h, other := start(t, Config{}), start(t, Config{})
	h.play(script{now: time.Hour})
	late := h.heldUp(func(ctx context.Context, c *client.Client) (client.Change, error) { return c.RecoverAtlas(ctx, nil) })
	other.expect(other.send(late, ""), http.StatusBadRequest, "not a balancer's")
	h.expect(h.send(late, ""), http.StatusOK, "new voters")
	h.play(script{now: 2 * time.Hour})
	h.expect(h.send(late, ""), http.StatusBadRequest, "held up")
	h.expect(h.send("POST /v1/atlas/recover", ""), http.StatusOK, "new voters")
}
