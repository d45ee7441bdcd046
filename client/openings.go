package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// openingLife is the age from which a request for a stream is given up. A proxy that has a crowd to admit counts on about as long.
const openingLife = 3 * watchSilence

// openings is a watch's requests for a stream that have had no answer, one for each proxy at most.
//
// A proxy that keeps a new connection waiting in line looks like a silent one. So a watch that turns to the next
// proxy leaves its request open, and takes the stream that begins first. All other requests end then, since
// their first states might be older than what that stream goes on to show.
type openings struct {
	client   *Client
	path     string
	pending  map[int]*opening
	answered chan *opening
}

type opening struct {
	proxy  int
	token  string
	began  time.Time
	cancel context.CancelFunc

	// Once it is answered it has a failure, or else a stream whose head came at headAt.
	failed *Error
	stream io.ReadCloser
	headAt time.Time
}

// await gives a proxy its turn, and returns its answer or any proxy's stream. The caller must close that.
func (s *openings) await(ctx context.Context, proxy int, token string) (*opening, *Error) {
	s.giveUp(func(o *opening) bool { return o.token != token || time.Since(o.began) >= openingLife })
	if s.pending[proxy] == nil {
		s.begin(ctx, &opening{proxy: proxy, token: token, began: time.Now()})
	}
	for silence := time.After(watchSilence); ; {
		select {
		case o := <-s.answered:
			if s.pending[o.proxy] != o {
				o.close()
				continue
			}
			delete(s.pending, o.proxy)
			if o.failed == nil {
				s.giveUp(func(*opening) bool { return true })
				return o, nil
			}
			o.close()
			if o.proxy == proxy {
				return nil, o.failed
			}
		case <-silence:
			return nil, failure(Refused, errors.New("the proxy is silent"))
		case <-ctx.Done():
			return nil, failure(Refused, ctx.Err())
		}
	}
}

func (s *openings) giveUp(unwanted func(*opening) bool) {
	for proxy, o := range s.pending {
		if unwanted(o) {
			o.cancel()
			delete(s.pending, proxy)
		}
	}
}

func (s *openings) begin(ctx context.Context, o *opening) {
	ctx, o.cancel = context.WithCancel(ctx)
	s.pending[o.proxy] = o
	go func() {
		o.stream, o.failed = s.request(ctx, o)
		o.headAt = time.Now()
		select {
		case s.answered <- o:
		case <-ctx.Done():
			o.close()
		}
	}()
}

func (s *openings) request(ctx context.Context, o *opening) (io.ReadCloser, *Error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.client.proxies.urls[o.proxy]+s.path, nil)
	if err != nil {
		return nil, failure(Refused, err)
	}
	req.Header.Set("Authorization", "Bearer "+o.token)
	resp, err := s.client.send(req)
	if err != nil {
		return nil, failure(Refused, err)
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer func() { _ = resp.Body.Close() }()
	body, _ := io.ReadAll(resp.Body)
	return nil, parseProblem(resp, body)
}

func (o *opening) close() {
	if o.stream != nil {
		_ = o.stream.Close()
	}
	o.cancel()
}
