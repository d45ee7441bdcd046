package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/merge"
)

// scripted is a cluster in which shelf N has the one object kN, and shelf 1 all buckets.
type scripted struct {
	url string
	// cuts are its answers to the requests that keep a cut, the last one for good.
	cuts    []client.Cut
	missing uint32 // a shelf that never has a part

	mu    sync.Mutex
	ended int
}

func (s *scripted) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	shelf, _ := strconv.Atoi(r.FormValue("shelf"))
	key := object.Key(fmt.Sprint("k", shelf))
	var answer []byte
	switch {
	case r.Method == http.MethodDelete:
		s.ended++
		answer = []byte("{}")
	case r.Method == http.MethodPut:
		cut := s.cuts[0]
		for i := range cut.Shelves {
			cut.Shelves[i].URLs = []string{s.url}
		}
		s.cuts = s.cuts[min(1, len(s.cuts)-1):]
		answer, _ = json.Marshal(cut)
	case uint32(shelf) == s.missing:
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.FormValue("from") != "":
		answer, _ = (&backup.Page{Entries: []backup.Entry{{Key: key, Name: true}, {Key: key, Rank: 1, Value: []byte("1")}}}).MarshalMsg(nil)
	default:
		summary := backup.Summary{Entries: 2, Shelf: object.ShelfID(shelf), Heard: []object.ShelfID{1, 2, 3}}
		for n := 0; shelf == 1 && n < object.BucketCount(""); n++ {
			summary.Buckets = append(summary.Buckets, backup.BucketCopy{ID: object.BucketID{Number: uint16(n)}})
		}
		answer, _ = summary.MarshalMsg(nil)
	}
	_, _ = w.Write(answer)
}

func (s *scripted) take(t *testing.T, patience time.Duration) (m *Manifest, restarts int, err error) {
	server := httptest.NewServer(s)
	defer server.Close()
	s.url = server.URL
	c, err := client.New(client.Config{URLs: []string{s.url}})
	must(t, err)
	m, err = Take(t.Context(), c, folder(t.TempDir()), TakeOptions{Patience: patience, Restarted: func(error) { restarts++ }})
	if s.ended != restarts+1 {
		t.Errorf("%d of %d cuts were ended", s.ended, restarts+1)
	}
	return m, restarts, err
}

func cutOf(number uint64, shelves uint32) client.Cut {
	cut := client.Cut{Number: number}
	for id := range shelves {
		cut.Shelves = append(cut.Shelves, client.CutShelf{ID: id + 1})
	}
	return cut
}

func TestABackupAsksForShelvesUntilNoNewOneAppears(t *testing.T) {
	m, restarts, err := (&scripted{cuts: []client.Cut{cutOf(1, 1), cutOf(1, 2), cutOf(1, 3)}}).take(t, 0)
	if err != nil || restarts != 0 || m.Objects != 3 {
		t.Errorf("%+v after %d restarts: %v", m, restarts, err)
	}
}

func TestACutThatIsSpoiledOrHasExpiredIsTakenAgain(t *testing.T) {
	m, restarts, err := (&scripted{cuts: []client.Cut{cutOf(1, 2), {Number: 1, Spoiled: "retired"}, cutOf(2, 1), cutOf(3, 1)}}).take(t, 0)
	if err != nil || restarts != 2 || m.Objects != 1 {
		t.Errorf("%+v after %d restarts: %v", m, restarts, err)
	}
}

// No marker has heard of shelf 4.
func TestACutThatMayNotBeOneMomentIsNoBackup(t *testing.T) {
	if _, restarts, err := (&scripted{cuts: []client.Cut{cutOf(1, 4)}}).take(t, 0); !errors.Is(err, merge.ErrSpoiled) || restarts != maxCuts-1 {
		t.Errorf("after %d restarts: %v", restarts, err)
	}
}

func TestABackupFailsWithoutAShelf(t *testing.T) {
	if _, _, err := (&scripted{cuts: []client.Cut{cutOf(1, 2)}, missing: 2}).take(t, time.Second); err == nil || !strings.Contains(err.Error(), "shelf 2") {
		t.Error(err)
	}
}

func TestAnOldProgramNeitherTakesNorReadsTheBackupOfANewerCluster(t *testing.T) {
	newer := cutOf(1, 1)
	newer.ClusterVersion = int(format.Newest)
	m, _, err := (&scripted{cuts: []client.Cut{newer}}).take(t, 0)
	if err != nil || m.ClusterVersion != newer.ClusterVersion {
		t.Fatalf("%+v: %v", m, err)
	}
	newer.ClusterVersion++
	if _, _, err := (&scripted{cuts: []client.Cut{cutOf(1, 1), newer}}).take(t, 0); !errors.Is(err, format.ErrTooOld) {
		t.Errorf("taking it: %v", err)
	}
	dir := t.TempDir()
	manifest := fmt.Appendf(nil, `{"format": %d, "cluster_version": %d}`, Format, newer.ClusterVersion)
	must(t, folder(dir).Put(t.Context(), manifestName, manifest))
	must(t, folder(dir).Put(t.Context(), sumsName, []byte(sumOf(manifest)+"  "+manifestName)))
	if _, err := Verify(t.Context(), dir, nil); !errors.Is(err, format.ErrTooOld) {
		t.Errorf("reading it: %v", err)
	}
}
