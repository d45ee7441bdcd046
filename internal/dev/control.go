package dev

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/server"
)

type switches = server.Switches

// Isolate cuts the proxy off, both ways, from every proxy that is not named in
// group. Clients still reach it. A restart ends the isolation, as Heal does.
func (p *Process) Isolate(ctx context.Context, group []string) error {
	return p.flip(ctx, func(s *switches) { s.Island = append([]string{p.Name}, group...) })
}

// Heal ends Isolate.
func (p *Process) Heal(ctx context.Context) error {
	return p.flip(ctx, func(s *switches) { s.Island = nil })
}

// Slow adds a delay to all that the proxy sends to other proxies, until it is
// set to 0 or the proxy restarts.
func (p *Process) Slow(ctx context.Context, delay time.Duration) error {
	return p.flip(ctx, func(s *switches) { s.SlowMillis = delay.Milliseconds() })
}

func (p *Process) flip(ctx context.Context, change func(*switches)) error {
	p.mu.Lock()
	change(&p.switches)
	body, err := json.Marshal(p.switches)
	p.mu.Unlock()
	if err != nil {
		return err
	}
	// A proxy that has just been restarted may not be listening yet.
	return p.retry(ctx, func() error { return p.site.request(ctx, http.MethodPut, p.URL+server.SwitchesPath, body, nil) })
}

// Leave asks the cluster, through this proxy, to let it go. The proxy exits by
// itself once it has handed everything over: Wait for that.
func (p *Process) Leave(ctx context.Context) error {
	return p.retry(ctx, func() error {
		return p.site.request(ctx, http.MethodPost, p.URL+"/v1/proxies/"+p.Name+"/leave", nil, nil)
	})
}

// Deploy installs a module of procedures through this proxy.
func (p *Process) Deploy(ctx context.Context, module, source string) error {
	return p.retry(ctx, func() error {
		return p.site.request(ctx, http.MethodPut, p.URL+"/v1/procedures/"+module, []byte(source), nil)
	})
}

// WaitUp returns once the proxy has joined and answers, or with an error if it dies.
func (p *Process) WaitUp(ctx context.Context) error {
	return p.retry(ctx, func() error { return p.site.request(ctx, http.MethodGet, p.URL+"/healthz", nil, nil) })
}

// Found confirms the disk of a first proxy that has just been started on what Bootstrap made.
// It admits nobody until then.
func (p *Process) Found(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return p.retry(ctx, func() error {
		return p.site.request(ctx, http.MethodPost, p.URL+"/v1/proxies/"+p.Name+"/confirm-disk", nil, nil)
	})
}

// WaitReady returns once the proxy takes operations, or with an error if it dies.
func (p *Process) WaitReady(ctx context.Context) error {
	return p.retry(ctx, func() error { return p.site.request(ctx, http.MethodGet, p.URL+"/readyz", nil, nil) })
}

// WaitSettled returns once this proxy reports the cluster settled, with exactly
// that many proxies up.
func (p *Process) WaitSettled(ctx context.Context, up int) error {
	return p.retry(ctx, func() error {
		status, err := p.Status(ctx)
		if err != nil {
			return err
		}
		return settledWith(status, up)
	})
}

func settledWith(s *client.Status, want int) error {
	up := 0
	for _, p := range s.Proxies {
		if p.Up {
			up++
		}
	}
	if up != want || !s.Settled {
		return fmt.Errorf("%d of %d proxies are up, and settled is %t", up, want, s.Settled)
	}
	return nil
}

// Status asks the proxy how the cluster is.
func (p *Process) Status(ctx context.Context) (*client.Status, error) {
	status := new(client.Status)
	return status, p.site.request(ctx, http.MethodGet, p.URL+"/v1/status", nil, status)
}

// retry repeats an attempt until it works, is hopeless, or the proxy has died.
func (p *Process) retry(ctx context.Context, attempt func() error) error {
	var last error
	for {
		err := attempt()
		if answer, answered := err.(*answerError); err == nil || answered && answer.final() {
			return err
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		if !p.Running() {
			return fmt.Errorf("%s is not running; %s ends with:\n%s", p.Name, p.Log, p.LogTail())
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s: %w: %w", p.Name, ctx.Err(), last)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// answerError is an answer other than success.
type answerError struct {
	url    string
	status int
	body   []byte
}

func (e *answerError) Error() string { return fmt.Sprintf("%s: %d %s", e.url, e.status, e.body) }

func (e *answerError) final() bool {
	return e.status < http.StatusInternalServerError && e.status != http.StatusTooManyRequests
}

// ClientTLS is what a client needs to trust the cluster's proxies.
func (s *Site) ClientTLS() (*tls.Config, error) { return s.Bundle.ClientTLS() }

func (s *Site) request(ctx context.Context, method, url string, body []byte, into any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+s.Bundle.AdminToken)
	transport := &http.Transport{DisableKeepAlives: true}
	if s.TLS {
		if transport.TLSClientConfig, err = s.ClientTLS(); err != nil {
			return err
		}
	}
	response, err := (&http.Client{Transport: transport, Timeout: 15 * time.Second}).Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode >= http.StatusMultipleChoices:
		return &answerError{url, response.StatusCode, bytes.TrimSpace(answer)}
	case into != nil:
		return json.Unmarshal(answer, into)
	}
	return nil
}
