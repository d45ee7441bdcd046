package e2e

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/halden-market/fletch/internal/cli/backup"
)

// The nightly job runs on two machines, so that one may be down. Both find the prefix empty. The
// one that began first is the last to store its manifest and its checksums.
func TestABackupThatEndsWellInS3IsNotSpoiledByAnother(t *testing.T) {
	t.Parallel()
	storage := s3mem.New()
	check(t, storage.CreateBucket("backups"))
	bucket, otherIsDone := gofakes3.New(storage).Server(), make(chan struct{})
	firstIsNearlyDone, nearly := context.WithCancel(within(t))
	defer nearly()
	machine := func(before func(*http.Request)) []string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			before(r)
			bucket.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return []string{"AWS_ENDPOINT_URL=" + server.URL, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"}
	}
	slow := machine(func(r *http.Request) {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "backup.json") {
			nearly()
			<-otherIsDone
		}
	})
	quick := machine(func(r *http.Request) {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".gz") {
			<-firstIsNearlyDone.Done()
		}
	})

	c := sixProxies(t)
	load := c.load()
	var ended atomic.Int32 // with 0
	take := func(env []string) {
		if endsWell(c.admin(env...), "backup s3://backups/monday --cluster "+c.ManifestPath()) {
			ended.Add(1)
		}
	}
	var first sync.WaitGroup
	first.Go(func() {
		defer nearly()
		take(slow)
	})
	time.Sleep(time.Second)
	take(quick)
	close(otherIsDone)
	first.Wait()
	load.finish()
	if ended.Load() > 0 && !endsWell(c.admin(quick...), "verify-backup s3://backups/monday") {
		t.Errorf("%d backups have ended with 0, and there is none to restore", ended.Load())
	}
}

// plainS3 is a service that ignores conditions, and gives each request to a hook first.
func plainS3(t *testing.T, before func(*http.Request)) {
	storage := s3mem.New()
	check(t, storage.CreateBucket("backups"))
	bucket := gofakes3.New(storage).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("If-None-Match")
		before(r)
		bucket.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	for _, name := range []string{"AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "test")
	}
}

// Both have found the prefix empty, and their first writes to it arrive together.
func TestOneOfTwoBackupsGetsAPrefixThoughConditionsAreIgnored(t *testing.T) {
	var puts atomic.Int32
	together := make(chan struct{})
	plainS3(t, func(r *http.Request) {
		if r.Method != http.MethodPut {
			return
		}
		if puts.Add(1) == 2 {
			close(together)
		}
		select {
		case <-together:
		case <-time.After(10 * time.Second):
		}
	})
	c, ctx := sixProxies(t), within(t)
	api := c.at(c.Processes()[0].Name)
	_, err := api.Put(ctx, "greeting", "hello")
	check(t, err)
	var backups sync.WaitGroup
	ended := make(chan *backup.Manifest, 2)
	for range cap(ended) {
		dest, err := backup.Open("s3://backups/monday")
		check(t, err)
		backups.Go(func() {
			if m, err := backup.Take(ctx, api, dest, backup.TakeOptions{}); err == nil {
				ended <- m
			} else if !strings.Contains(err.Error(), "is not empty") {
				t.Error(err)
			}
		})
	}
	backups.Wait()
	if len(ended) != 1 {
		t.Fatalf("%d backups have ended well", len(ended))
	}
	stored, err := backup.Verify(ctx, "s3://backups/monday", nil)
	check(t, err)
	if m := <-ended; !stored.At.Equal(m.At) {
		t.Errorf("the backup of %v has ended well, and that of %v is stored", m.At, stored.At)
	}
}

func TestNoPrefixIsClaimedWhereListingsLag(t *testing.T) {
	plainS3(t, func(r *http.Request) {
		r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "prefix=monday", "prefix=empty", 1)
	})
	dest, err := backup.Open("s3://backups/monday")
	check(t, err)
	if err := dest.Claim(within(t)); err == nil || !strings.Contains(err.Error(), "does not list") {
		t.Error(err)
	}
}
