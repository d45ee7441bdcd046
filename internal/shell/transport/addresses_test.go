package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAddressOutlastsItsNameServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type answer struct {
			after time.Duration
			ip    string
			err   error
		}
		answers := make(chan answer, 1)
		book := newAddressBook(t.Context())
		book.resolve = func(context.Context, string) ([]string, error) {
			a := <-answers
			time.Sleep(a.after)
			if a.err != nil {
				return nil, a.err
			}
			return []string{a.ip}, nil
		}
		for _, step := range []struct {
			what   string
			answer answer
			want   []string
			within time.Duration
		}{
			{"a first lookup has its own time", answer{5 * time.Second, "10.0.0.1", nil}, []string{"10.0.0.1"}, 5 * time.Second},
			{"a prompt answer is used", answer{0, "10.0.0.2", nil}, []string{"10.0.0.2"}, 0},
			{"a slow one is not waited for", answer{5 * time.Second, "10.0.0.3", nil}, []string{"10.0.0.2"}, lookupPatience},
			{"but it is remembered", answer{0, "", errors.New("all name servers are dead")}, []string{"10.0.0.3"}, 0},
			{"a name that is gone has no address", answer{0, "", &net.DNSError{IsNotFound: true}}, nil, 0},
		} {
			answers <- step.answer
			began := time.Now()
			if ips, err := book.find("peer.test"); !slices.Equal(ips, step.want) || time.Since(began) > step.within {
				t.Errorf("%s: %v, %v after %v", step.what, ips, err, time.Since(began))
			}
			time.Sleep(lookupTimeout)
		}
	})
}

func TestADeadAddressDelaysADialOnlyBriefly(t *testing.T) {
	const dropped, dropped6, refused, slow, prompt = "10.0.0.1", "2001:db8::1", "10.0.0.2", "10.0.0.3", "10.0.0.4"
	takes := map[string]time.Duration{dropped: dialTimeout, dropped6: dialTimeout, slow: time.Second}
	for _, c := range []struct {
		ips   []string
		links int
		after time.Duration
	}{
		{[]string{dropped6, dropped6, dropped6, prompt}, 1, headStart},
		{[]string{dropped, dropped, prompt}, 1, 2 * headStart},
		{[]string{refused, prompt}, 1, 0},
		{[]string{slow, refused, dropped}, 1, time.Second},
		{[]string{slow, prompt}, 1, headStart},
		{[]string{dropped, refused}, 0, dialTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			var open atomic.Int32
			book := newAddressBook(t.Context())
			book.resolve = func(context.Context, string) ([]string, error) { return c.ips, nil }
			book.dial = func(_ context.Context, _, addr string) (net.Conn, error) {
				ip, _, _ := net.SplitHostPort(addr)
				time.Sleep(takes[ip])
				if ip != slow && ip != prompt {
					return nil, errors.New("no connection")
				}
				open.Add(1)
				return countedConn{open: &open}, nil
			}
			began := time.Now()
			_, err := book.connect("peer.test:1")
			took := time.Since(began)
			time.Sleep(time.Minute)
			if took != c.after || (err == nil) != (c.links == 1) || int(open.Load()) != c.links {
				t.Errorf("%v: %v after %v, and %d connections stay open", c.ips, err, took, open.Load())
			}
		})
	}
}

type countedConn struct {
	net.Conn
	open *atomic.Int32
}

func (c countedConn) Close() error {
	c.open.Add(-1)
	return nil
}
