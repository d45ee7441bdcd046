package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
)

// Bug 1829.
func TestSilentProxiesCostACommandOrARestoreFourSeconds(t *testing.T) {
	for _, silent := range []int{3, 9, 40} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if _, err := (behindSilence{silent, succeed}).client(t, 10*time.Second).Status(t.Context()); err != nil || time.Since(began) > 5*time.Second {
				t.Errorf("behind %d, a status took %v: %v", silent, time.Since(began), err)
			}
			c, began := behindSilence{silent, succeed}.client(t, 0), time.Now()
			for range 4 {
				if err := c.RestoreObjects(client.WithPatience(t.Context(), time.Minute), "id", []byte("{}")); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(began); took > 5*time.Second {
				t.Errorf("behind %d, four steps of a restore took %v", silent, took)
			}
		})
	}
}

func TestASlowCommandAtAProxyThatAnswersProbesTroublesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var elsewhere atomic.Int32
		slow := func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Host != "a" {
				elsewhere.Add(1)
			}
			if r.URL.Path != "/v1/progress" {
				time.Sleep(9 * time.Second)
			}
			succeed(w, r)
		}
		c, err := client.NewInformed(client.Config{URLs: strings.Fields("http://a http://b http://c"), Token: "t", Transport: inMemory(slow)})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Status(t.Context()); err != nil || elsewhere.Load() > 0 {
			t.Errorf("%d requests went elsewhere: %v", elsewhere.Load(), err)
		}
	})
}
