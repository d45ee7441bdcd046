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
