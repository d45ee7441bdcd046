package attack

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	// perAccount is as many connections as an account may have, by default.
	perAccount = 16
	// holdingPause is short enough to keep a connection from being parked. An account that makes
	// all its connections again that often is still within its rate.
	holdingPause = 800 * time.Millisecond
	// turnedAway counts the connections that the proxy has closed, or refused for want of room.
	turnedAway = "turned away"
)

// These attacks take what the first proxy has only so much of, and come back for whatever they lose.
// Their sizes are for a budget of 1,024 MiB, which allows 8,192 connections and 6,144 streams.
func init() {
	register(Attack{
		Name: "crowd-connections", About: "SIZE accounts keep 16 connections each awake with /healthz", Size: 600,
		Shoppers: true, Proof: turnedAway,
		Run: func(ctx context.Context, t *Target) error {
			return hold(ctx, t, func(a *Account) string { return get("/v1/caller", a.Token) }, keepAwake)
		},
	}, Attack{
		Name: "crowd-streams", About: "SIZE accounts keep 16 watches each", Size: 400,
		Shoppers: true, Proof: turnedAway,
		Run: func(ctx context.Context, t *Target) error {
			return hold(ctx, t, func(a *Account) string { return get("/v1/watch?key="+a.Cart(), a.Token) }, listen)
		},
	}, Attack{
		Name: "crowd-strangers", About: "SIZE addresses keep 16 connections each awake with /healthz, and show no token", Size: 600,
		Shoppers: true, Proof: turnedAway,
		Run: func(ctx context.Context, t *Target) error {
			return hold(ctx, t, func(*Account) string { return get("/healthz", "") }, keepAwake)
		},
	}, Attack{
		Name: "watch-large", About: "one token keeps SIZE watches, each of 64 objects of the largest size", Size: 4,
		Shoppers: true, Prepare: putWatched, Run: watchLarge,
	})
}

// held is a connection whose first request has been answered with 200.
type held struct {
	io.Writer
	*bufio.Reader
}

// hold has each account open its connections with a request, and then keep them until that fails.
func hold(ctx context.Context, t *Target, opening func(*Account) string, keep func(held)) error {
	crowd, err := t.Crowd(t.Size)
	if err != nil {
		return err
	}
	began, connections := time.Now(), len(crowd)*perAccount
	return Swarm(ctx, connections, func(ctx context.Context, i int) error {
		// They arrive evenly over a few seconds. How fast a proxy takes new connections is for other attacks to try.
		time.Sleep(time.Until(began.Add(5 * holdingPause * time.Duration(i) / time.Duration(connections))))
		account := crowd[i%len(crowd)]
		c, err := account.Dial(ctx, t.Proxies[0])
		if err != nil {
			return err
		}
		holdOne(ctx, t, held{c, bufio.NewReader(c)}, opening(account), keep)
		_ = c.Close()
		time.Sleep(holdingPause)
		return nil
	})
}

func holdOne(ctx context.Context, t *Target, c held, opening string, keep func(held)) {
	status := c.ask(opening)
	if status != 0 {
		t.Count(fmt.Sprint(status), 1)
	}
	if status == http.StatusOK {
		keep(c)
	}
	if ctx.Err() == nil && (status == 0 || status == http.StatusOK || status == http.StatusServiceUnavailable) {
		t.Count(turnedAway, 1)
	}
}

// ask returns an answer's status, or 0 if the connection has ended. It leaves a stream's body unread.
func (c held) ask(request string) (status int) {
	_, _ = io.WriteString(c.Writer, request)
	answer, err := http.ReadResponse(c.Reader, nil)
	if err != nil {
		return 0
	}
	if !answer.Close {
		_ = answer.Body.Close()
	}
	return answer.StatusCode
}

func keepAwake(c held) {
	for awake := true; awake; awake = c.ask(get("/healthz", "")) == http.StatusOK {
		time.Sleep(holdingPause)
	}
}

func listen(c held) { _, _ = io.Copy(io.Discard, c.Reader) }

// keysPerWatch is the most new keys that a user's watch may have without waiting for the rate that all users share.
const keysPerWatch = 64

func putWatched(ctx context.Context, t *Target) error {
	for i := range t.Size * keysPerWatch {
		if err := insist(ctx, t, http.MethodPut, own(t, "watched", i), largestValue); err != nil {
			return err
		}
	}
	return nil
}

func watchLarge(ctx context.Context, t *Target) error {
	return Swarm(ctx, t.Size, func(ctx context.Context, watch int) error {
		var keys []string
		for i := range keysPerWatch {
			keys = append(keys, "key="+own(t, "watched", watch*keysPerWatch+i))
		}
		c, err := t.Dial(ctx, t.Proxies[0])
		if err != nil {
			return err
		}
		holdOne(ctx, t, held{c, bufio.NewReader(c)}, get("/v1/watch?"+strings.Join(keys, "&"), t.Token), listen)
		_ = c.Close()
		time.Sleep(holdingPause)
		return nil
	})
}
