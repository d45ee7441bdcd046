package e2e

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/raftlog"
)

// Each folder of keptFolder has what the real program of one commit or release wrote, and is never made again. See keep_test.go.
const (
	keptFolder  = "testdata/kept"
	keptFile    = "expected.json"
	foldersFile = "folders.tar.gz"

	keptOrders = 3
	keptOrigin = "https://shop.example"
	usersCart  = "cart/kept::ann"
	century    = 100 * 365 * 24 * time.Hour

	keptFeed    = "seats"
	longestKeep = 366 * 24 * time.Hour
)

// kept is what an earlier build was told and answered.
type kept struct {
	// FirstPort and those after it are in the atlas: the proxies' and the warehouse's.
	FirstPort             int
	Reader, Revoked, User string // tokens
	Secret                string // the warehouse's
	Objects               []client.Object
	Receipts              []exchange
	Changes               []client.FeedChange // of keptFeed, if the build had feeds
}

// exchange is a write and its answer.
type exchange struct {
	ID, Method, Path, Body string
	ByUser                 bool
	Status                 int
	Answer                 json.RawMessage
}

func (k *kept) shape() dev.Options {
	settings := atlas.DefaultSettings()
	settings.Placement, settings.Receipts = pulling().Placement, century
	return dev.Options{Regions: 3, Proxies: 1, NoDelays: true, FirstPort: k.FirstPort, Settings: settings, Env: []string{"FLETCH_ERASE_WITHIN=" + (2 * century).String()}}
}

func (k *kept) warehouseAddr() string { return fmt.Sprint("127.0.0.1:", k.FirstPort+19) }

// serveWarehouse also waits until no other run of these tests on this machine has the ports.
func (k *kept) serveWarehouse(t *testing.T, handler http.Handler) {
	var listener net.Listener
	eventually(t, func() (err error) {
		listener, err = net.Listen("tcp", k.warehouseAddr())
		return err
	})
	server := &http.Server{Handler: handler, ReadHeaderTimeout: longestWait}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
}

// heir is a cluster of this build that has been given kept data.
type heir struct {
	*cluster
	kept
	dir      string
	api      *client.Client
	messages *warehouse
}

func newHeir(t *testing.T, commit string) *heir {
	h := &heir{dir: filepath.Join(keptFolder, commit)}
	text, err := os.ReadFile(filepath.Join(h.dir, keptFile))
	check(t, err)
	check(t, json.Unmarshal(text, &h.kept))
	h.messages = &warehouse{seen: map[string]bool{}, taken: map[string]int{}}
	h.messages.verifier, err = standardwebhooks.NewWebhook(h.Secret)
	check(t, err)
	return h
}

func (h *heir) takeMessages(t *testing.T) {
	h.serveWarehouse(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.messages.mu.Lock()
		h.messages.seen[r.Header.Get("Webhook-Id")] = true // the earlier build has had its refusal
		h.messages.mu.Unlock()
		h.messages.ServeHTTP(w, r)
	}))
}

func (h *heir) start(t *testing.T, options dev.Options) {
	h.cluster = start(t, options)
	h.api = h.at("seoul-1")
}

// confirmCopies does what the manual asks of one who has unpacked all of a cluster's folders. From version 4 on they can tell.
func confirmCopies(t *testing.T, options dev.Options) {
	options.Binary = binary
	c, err := dev.Launch(options)
	check(t, err)
	defer c.Stop()
	for _, p := range c.Processes() {
		eventually(t, func() error {
			if output, err := exec.CommandContext(within(t), binary, "confirm-disk", p.Name, "--data", p.Data).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	check(t, c.WaitSettled(within(t)))
}

func (h *heir) unpack(t *testing.T) (dir string) {
	dir = folder(t)
	tree(".").must(t, "tar", "-xzmf", filepath.Join(h.dir, foldersFile), "-C", dir) // with their old times they would count as copies
	return dir
}

func TestTheFirstReleasesFoldersStillServe(t *testing.T) {
	t.Parallel()
	expectFoldersToServe(t, "1261a67a", 1)
}

func TestTheSecondReleasesFoldersStillServe(t *testing.T) {
	t.Parallel()
	expectFoldersToServe(t, "4fe11fcb", 2)
}

func TestTheThirdReleasesFoldersStillServe(t *testing.T) {
	t.Parallel()
	expectFoldersToServe(t, "86c36ac3", 3)
}

func TestTheFourthReleasesFoldersStillServe(t *testing.T) {
	t.Parallel()
	expectFoldersToServe(t, "0.4.0", 4)
}

func expectFoldersToServe(t *testing.T, commit string, version format.Version) {
	h := newHeir(t, commit)
	options := h.shape()
	options.Dir = h.unpack(t)
	h.takeMessages(t)
	if version >= 4 {
		confirmCopies(t, options)
	}
	h.start(t, options)
	h.expectFollowUpsToRun()
	h.expectAccess()
	h.expectReceipts()
	h.expectObjects(true)
	h.expectChanges()
	earlier, err := h.api.Module(within(t), "kept", 1)
	if err != nil || !strings.HasSuffix(earlier.Source, "pass\n") {
		t.Errorf("the module's first version is %q (%v)", earlier.Source, err)
	}

	t.Log("the version rises if it can, and all start again from disks that both builds have written to")
	if version < format.Newest {
		h.raiseVersion()
	}
	h.Stop()
	h.cluster = start(t, options)
	h.api = h.at("osaka-1")
	h.expectAccess()
	h.expectReceipts()
	h.expectObjects(true)
	h.expectChanges()
	h.expectNewWrites()
}

func (h *heir) raiseVersion() {
	eventually(h.t, func() error {
		if status := h.admin().types("status", 0, ""); !strings.Contains(status, "Every proxy supports version") {
			return errors.New(status)
		}
		return nil
	})
	h.admin().types(fmt.Sprint("raise-version ", format.Newest), 0, "The cluster is at version")
}

func TestEarlierBuildsBackupsStillRestore(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"52a7f88", "1261a67a", "4fe11fcb", "86c36ac3", "0.4.0"} {
		h := newHeir(t, commit)
		h.takeMessages(t)
		h.start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true})
		h.admin().types("restore "+filepath.Join(h.dir, "backup"), 0, "restored")
		h.expectFollowUpsToRun()
		h.expectAccess()
		for _, e := range h.Receipts {
			if got := h.repeat(e); got.status != http.StatusGone {
				t.Errorf("a backup has no receipts, and the repeat of %s %s gets %d %s", e.Method, e.Path, got.status, got.body)
			}
		}
		h.expectObjects(false)
		h.expectNewWrites()
		h.Stop()
	}
}

// expectObjects compares every object. A restore gives them new versions.
func (h *heir) expectObjects(withVersions bool) {
	describe := func(o client.Object) string {
		if withVersions {
			return fmt.Sprintf("%s at version %d", o.Value, o.Version)
		}
		return string(o.Value)
	}
	want := map[string]string{}
	for _, o := range h.Objects {
		want[o.Key] = describe(o)
	}
	for o, err := range h.api.Objects(within(h.t), "") {
		check(h.t, err)
		if got := describe(o); got != want[o.Key] && o.Key != "followed" {
			h.t.Errorf("%s is %s, and was %q", o.Key, got, want[o.Key])
		}
		delete(want, o.Key)
	}
	if len(want) > 0 {
		h.t.Errorf("these are gone: %v", slices.Sorted(maps.Keys(want)))
	}
	expect(h.t, h.api, "followed", strconv.Itoa(keptOrders))
}

// wholeKeptFeed joins all pages, and sorts the changes by key and version.
func wholeKeptFeed(t *testing.T, api *client.Client) (whole client.FeedPage) {
	read := client.FeedRead{FeedStart: client.FeedStart{From: client.FromOldest}, PreviousValues: true, FromLeaders: true}
	for page, err := range api.FollowFeed(within(t), keptFeed, read) {
		if len(page.Gaps) == 0 {
			check(t, err)
		}
		whole.Changes, whole.Gaps = append(whole.Changes, page.Changes...), append(whole.Gaps, page.Gaps...)
		if page.CaughtUp {
			break
		}
	}
	slices.SortFunc(whole.Changes, func(a, b client.FeedChange) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version))
	})
	return whole
}

// expectChanges wants the feed whole. No feed keeps changes for good, so once they are too old it wants a gap in their place.
func (h *heir) expectChanges() {
	if h.Changes == nil {
		return
	}
	got := wholeKeptFeed(h.t, h.api)
	aged := time.Since(h.Changes[0].At) > longestKeep-time.Minute && len(got.Gaps) > 0
	if whole := reflect.DeepEqual(got.Changes, h.Changes) && len(got.Gaps) == 0; !whole && !aged {
		h.t.Errorf("the feed had %d changes, and now has the gaps %v and these %d: %+v", len(h.Changes), got.Gaps, len(got.Changes), got.Changes)
	}
}

// expectNewWrites changes every object, so none is stuck in a parcel.
func (h *heir) expectNewWrites() {
	result, err := h.api.Call(within(h.t), "kept.count", client.Call{Write: []string{"counter@seoul"}})
	if err != nil || string(result.Result) != "71" {
		h.t.Errorf("the next count is %s (%v)", result.Result, err)
	}
	for objects := range slices.Chunk(h.Objects, object.MaxKeys) {
		txn := client.Txn{}
		for _, o := range objects {
			txn.Delete = append(txn.Delete, o.Key)
		}
		_, err := h.api.Txn(within(h.t), txn)
		check(h.t, err)
	}
}

// expectFollowUpsToRun waits for their effects too, since a listing may miss one that is moving between shelves.
func (h *heir) expectFollowUpsToRun() {
	eventually(h.t, func() error {
		followed, err := h.api.Get(within(h.t), "followed")
		h.messages.mu.Lock()
		defer h.messages.mu.Unlock()
		orders := slices.Sorted(maps.Values(h.messages.taken))
		if string(followed.Value) != strconv.Itoa(keptOrders) || !slices.Equal(orders, []int{0, 1, 2}) {
			return fmt.Errorf("%s calls have run (%v), and the warehouse has the orders %v", followed.Value, err, orders)
		}
		return nil
	})
	eventually(h.t, func() error { return countFollowUps(h.t, h.api, client.Pending, 0) })
	eventually(h.t, func() error { return countFollowUps(h.t, h.api, client.Failed, keptOrders) })
}

func countFollowUps(t *testing.T, api *client.Client, state client.FollowUpState, want int) error {
	page, err := api.ListFollowUps(within(t), state, "", 100)
	if err != nil || len(page.FollowUps) != want {
		return fmt.Errorf("%d follow-ups should be %s, and these are (%v): %+v", want, state, err, page.FollowUps)
	}
	return nil
}

func (h *heir) expectAccess() {
	for _, try := range []struct {
		token, key string
		status     int
	}{
		{h.Reader, "seat/0", http.StatusOK},
		{h.Reader, "price", http.StatusForbidden},
		{h.Revoked, "seat/0", http.StatusUnauthorized},
		{h.User, usersCart, http.StatusOK},
		{h.User, "seat/0", http.StatusForbidden},
	} {
		if got := h.ask(try.token, "GET", "/v1/objects/"+try.key, ""); got.status != try.status {
			h.t.Errorf("reading %s gets %d, not %d: %s", try.key, got.status, try.status, got.body)
		}
	}
	if origins, err := h.api.Origins(within(h.t)); !slices.Contains(origins, keptOrigin) {
		h.t.Errorf("the origins are %v (%v)", origins, err)
	}
}

// expectReceipts repeats each write, which must get the outcome that it had. An answer may have gained members since.
func (h *heir) expectReceipts() {
	for _, e := range h.Receipts {
		got := h.repeat(e)
		var then, now map[string]json.RawMessage
		check(h.t, json.Unmarshal(e.Answer, &then))
		check(h.t, json.Unmarshal([]byte(got.body), &now))
		differs := func(member string) bool { return then[member] != nil && string(then[member]) != string(now[member]) }
		if got.status != e.Status || slices.ContainsFunc([]string{"version", "versions", "objects", "result", "outcome", "now"}, differs) {
			h.t.Errorf("%s %s %s got %d %s, and now gets %d %s", e.Method, e.Path, e.Body, e.Status, e.Answer, got.status, got.body)
		}
	}
}

func (h *heir) repeat(e exchange) answer {
	token := h.Token
	if e.ByUser {
		token = h.User
	}
	return h.ask(token, e.Method, e.Path, e.Body, "Idempotency-Key", e.ID)
}

// ask sends a request until the answer is one that a client would not retry.
func (h *heir) ask(token, method, path, body string, headers ...string) (got answer) {
	eventually(h.t, func() error {
		got = send(h.t, token, method, h.Process("tokyo-1").URL+path, body, headers...)
		if got.status == http.StatusServiceUnavailable || got.status == http.StatusGatewayTimeout {
			return fmt.Errorf("%s %s: %s", method, path, got.body)
		}
		return nil
	})
	return got
}

// The control: what the tests above are to cover is really in the folders.
func TestTheKeptFoldersHaveSnapshotFilesAndParcels(t *testing.T) {
	for _, commit := range []string{"1261a67a", "4fe11fcb", "86c36ac3", "0.4.0"} {
		t.Run(commit, func(t *testing.T) { expectSnapshotFilesAndParcels(t, commit) })
	}
}

func expectSnapshotFilesAndParcels(t *testing.T, commit string) {
	dir := filepath.Join(newHeir(t, commit).unpack(t), "osaka-1", "store")
	files, _ := filepath.Glob(filepath.Join(dir, "snapshots", "*"))
	store, contents, err := raftlog.Open(raftlog.Config{Dir: dir})
	check(t, err)
	check(t, store.Close())
	parcels := 0
	for _, saved := range contents.Saved[1:] { // the first is the atlas
		state, err := shelf.Restore(object.ShelfID(saved.Group), saved.Snapshot.Bytes())
		check(t, err)
		for _, entry := range saved.Entries {
			if !entry.Config && len(entry.Data) > 0 {
				check(t, state.Replay(entry.Data))
			}
		}
		for _, lane := range state.Lanes {
			parcels += len(lane.Outbox)
		}
	}
	t.Logf("%d snapshot files, and %d parcels on their way", len(files), parcels)
	if len(files) == 0 || parcels == 0 {
		t.Fail()
	}
}
