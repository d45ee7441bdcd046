package transport

import (
	"context"
	"errors"
	"net"
	"slices"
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
