package backup

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// troubledBucket numbers the requests to its service from 1.
func troubledBucket(t *testing.T, patience time.Duration, serve func(number int, w http.ResponseWriter, r *http.Request)) Store {
	var requests atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		serve(int(requests.Add(1)), w, r)
	}))
	t.Cleanup(service.Close)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": service.URL, "AWS_REGION": "north", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"} {
		t.Setenv(name, value)
	}
	store, err := open("s3://backups/monday", patience)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// cutShort breaks a connection after so many bytes of the body.
type cutShort struct {
	http.ResponseWriter
	left int
}

func (c cutShort) Write(p []byte) (int, error) {
	if len(p) <= c.left {
		return c.ResponseWriter.Write(p)
	}
	_, _ = c.ResponseWriter.Write(p[:c.left])
	_ = http.NewResponseController(c.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

func TestADownloadGoesOnWhereItBroke(t *testing.T) {
	const text = "0123456789"
	for name, c := range map[string]struct {
		spoil func(number int, w http.ResponseWriter, r *http.Request)
		left  int
		says  string
	}{
		"again and again":      {left: 4},
		"without any progress": {says: "unexpected EOF"},
		"unless it has changed": {left: 4, says: "has changed", spoil: func(number int, w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", fmt.Sprintf(`"%d"`, number))
		}},
		"or ranges are ignored": {left: 4, says: "cannot send the rest", spoil: func(_ int, _ http.ResponseWriter, r *http.Request) { r.Header.Del("Range") }},
	} {
		t.Run(name, func(t *testing.T) {
			patience := DefaultPatience
			if c.left == 0 {
				patience = time.Second
			}
			store := troubledBucket(t, patience, func(number int, w http.ResponseWriter, r *http.Request) {
				if c.spoil != nil {
					c.spoil(number, w, r)
				}
				http.ServeContent(cutShort{w, c.left}, r, "", time.Now(), strings.NewReader(text))
			})
			got, err := readAll(t.Context(), store, "file")
			if c.says == "" && (err != nil || !bytes.Equal(got, []byte(text))) || c.says != "" && err == nil || c.left > 0 && !strings.Contains(fmt.Sprint(err), c.says) {
				t.Errorf("it gets %q, and %v", got, err)
			}
		})
	}
}

func TestAnUploadOutlastsABusyServiceButNotARefusal(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	const beyondMinio = 11
	for status, fails := range map[int]bool{http.StatusServiceUnavailable: false, http.StatusForbidden: true} {
		store := troubledBucket(t, DefaultPatience, func(number int, w http.ResponseWriter, _ *http.Request) {
			if number <= beyondMinio {
				w.WriteHeader(status)
			}
		})
		if err := store.Put(t.Context(), "file", []byte("text")); (err != nil) != fails {
			t.Errorf("after %d it ends with %v", status, err)
		}
	}
}
