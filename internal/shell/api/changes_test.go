package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/watchcursor"
)

func TestAStreamGetsChangesOnlyIfItAsksAndHasTheirBase(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	whole, changed := h.listen(adminSecret, "key=a&key=b/1@osaka"), h.listen(adminSecret, "changes=true&key=a&keys=b/(0,0,1)@osaka")
	h.publish("a", 1, "")
	h.publish("b/0@osaka", 1, "")
	whole.expect(`object {"key":"a","version":0}`)
	changed.expect(`object {"key":"a","version":0}`)
	changed.expect(`object {"key":"b/0@osaka","version":0}`)
	for _, step := range []struct {
		version       object.Version
		value, change string
	}{
		{3, `{"free":100,"map":"ff00"}`, ""},
		{5, `{"free":98,"map":"ffc0"}`, "RRRXUS98ZRc"},
		{6, `{"free":98,"map":"ffc0"}`, "RQP"},
		{7, "{\"free\":98,\"map\":\"ffc\xff\"}", ""},
		{8, "", ""},
		{9, `{"free":98,"map":"ffc0"}`, ""},
	} {
		h.publish("b/1@osaka", step.version, step.value)
		want := fmt.Sprintf(`object {"key":"b/1@osaka","version":%d,"value":%s}`, step.version, step.value)
		if step.value == "" {
			want = `object {"key":"b/1@osaka","version":0}`
		}
		whole.expect(want)
		if step.change != "" {
			want = "changes " + step.change
		}
		changed.expect(want)
	}
}

// The values are a function of key and version. Some changes are longer than a write, and one client is slow.
func TestClientsRebuildEveryStateOfAStadium(t *testing.T) {
	t.Parallel()
	const last = 40
	var keys []string
	for i := range watch.MaxKeys {
		keys = append(keys, fmt.Sprintf("event/%d/block/%d@osaka", i/200, i))
	}
	value := func(key string, version uint64) string {
		note := strings.Repeat("é€😀", int(version%4))
		if strings.HasSuffix(key, "77@osaka") {
			note = strings.Repeat(fmt.Sprint(version/3), 9000) + strings.Repeat("-", 20_000)
		}
		return fmt.Sprintf(`{"of":%q,"free":%d,"note":%q,"map":"%0250x"}`, key, 120-3*version, note, version*version)
	}
	h := start(t, Config{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var clients sync.WaitGroup
	for _, pause := range []time.Duration{0, 0, 500 * time.Microsecond} {
		fletch, err := client.New(client.Config{URLs: []string{"http://" + h.addr}, Token: adminSecret})
		must(t, err)
		clients.Go(func() {
			versions, done := map[string]uint64{}, 0
			for e, err := range fletch.Watch(ctx, keys...) {
				if err == nil && e.Kind != client.Changed {
					continue
				}
				if err != nil || e.Version <= versions[e.Key] || string(e.Value) != value(e.Key, e.Version) {
					t.Errorf("after version %d of %s came %d, %.400s: %v", versions[e.Key], e.Key, e.Version, e.Value, err)
					return
				}
				clear(e.Value) // it is the caller's
				time.Sleep(pause)
				versions[e.Key] = e.Version
				done += int(e.Version / last)
				if done == len(keys) {
					return
				}
			}
			t.Errorf("only %d keys reached their last version", done)
		})
	}
	h.awaitWatchers(object.Key(keys[0]), 3)
	for version := uint64(1); version <= last; version++ {
		for _, key := range keys {
			if version == 1 || version == last || rand.N(3) == 0 {
				h.publish(object.Key(key), object.Version(version), value(key, version))
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	h.listen(adminSecret, "key="+strings.Join(keys, "&key=")) // it keeps the states for a client that starts anew
	clients.Wait()
}

func TestStreamsShareAPatchAndLargeValuesLoseTheirBasesFirst(t *testing.T) {
	var kept history
	small, large := &topic{key: "small"}, &topic{key: "large"}
	show := func(t *topic, version object.Version, bytes int, now time.Duration) {
		t.latest = watch.Copy{Key: t.key, Version: version, Value: fmt.Appendf(nil, "%0*d", bytes, version)}
		kept.advance(t, now)
		t.wanted = true
	}
	for version := range object.Version(100) {
		show(small, version+1, 400, 0)
		show(large, version+1, object.MaxValueBytes, 0)
	}
	kept.trim(baseLife)
	var count tally
	first, second := small.changeFrom(1, &count), small.changeFrom(1, &count)
	if len(first) == 0 || &first[0] != &second[0] || len(large.changeFrom(99, &count)) > 0 || count.compared != 800 {
		t.Errorf("the changes are %q and %q, %d bytes were compared, and %d large bases are kept", first, second, count.compared, len(large.bases))
	}
	show(small, 102, 400, 0)
	if got := string(small.changeFrom(1, &count)); got != "#WQ)eV102\n\n" {
		t.Errorf("the change from version 1 to 102 is %q", got)
	}
	kept.trim(baseLife + 1)
	if len(kept) > 0 || len(small.changeFrom(1, &count)) > 0 {
		t.Error("old bases are kept")
	}
}

// Each stream has a twin, which is never given the usual change.
func TestTheUsualChangeIsWhatAStreamWouldHaveFound(t *testing.T) {
	var kept history
	topics, twins := make([]topic, 60), make([][2]stream, 8)
	for i := range 2 * len(twins) {
		s := &twins[i/2][i%2]
		s.changes = i >= 2
		for k := range topics {
			s.keys = append(s.keys, watched{&topics[k], watchcursor.New(time.Second)})
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for now := time.Second; now < 30*time.Second; now += 10 * time.Millisecond {
		written := &topics[random.IntN(len(topics))]
		written.latest = watch.Copy{Version: written.shown.Version + 1, AsOf: now}
		if n := random.IntN(20); n > 0 {
			written.latest.Value = fmt.Appendf(nil, "%3000s", strings.Repeat("x", 100*n))
		}
		kept.advance(written, now)
		if now%time.Second == 0 {
			kept.trim(now)
		}
		pair := &twins[random.IntN(len(twins))]
		usual := make([]usualChange, len(topics))
		for k := range topics {
			usual[k], topics[k].usual = topics[k].usual, usualChange{}
		}
		want := string(pair[0].fill(nil, now, new(tally)))
		for k := range topics {
			topics[k].usual = usual[k]
		}
		if got := string(pair[1].fill(nil, now, new(tally))); got != want {
			t.Fatalf("at %v a stream is sent %.300q, and its twin %.300q", now, got, want)
		}
	}
}

func TestAStadiumsFirstWatcherMayHangUpBeforeItsStatesCome(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	l := h.login(5, 0)
	must(t, h.listen(l.token("ann"), keyRange("public/", 0, watch.MaxKeys)).body.Close())
	for i := range watch.MaxKeys {
		h.publish(object.Key(fmt.Sprint("public/", i)), 1, "1")
		if i < 3 {
			time.Sleep(20 * time.Millisecond) // for a write to fail
		}
	}
	h.awaitWatchers("public/0", 0)
	h.expect(h.send("GET /v1/caller", "", l.as("ann")), 200, "")
}

func TestACrowdOfAccountsCannotEachMakeUpAStadium(t *testing.T) {
	t.Parallel()
	rates := admit.NewRates()
	taken := 0
	for taken < 100 && payForNewKeys(rates, make([]object.Key, watch.MaxKeys), nil) == nil {
		taken++
	}
	if taken != 4 {
		t.Errorf("%d were let in at once", taken)
	}
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	h.listen(l.token("ann"), keyRange("public/", 0, watch.MaxKeys))
	h.server.rates.Fine(newKeysPayer, time.Minute, time.Now())
	h.expectQuota(l.token("eve"), keyRange("public/", 1000, freeNewKeys+1), "nobody else watches")
	h.listen(l.token("bob"), keyRange("public/", freeNewKeys, watch.MaxKeys))
}

func TestGroupsOfKeysThatAreRefused(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	for query, text := range map[string]string{
		"keys=a,b":                "a group of keys like",
		"keys=a(1,2":              "a group of keys like",
		"keys=a(1)(2)":            "invalid",
		"keys=(a,)":               "invalid",
		"key=a(1,2)":              "invalid",
		"keys=(a)&changes=please": "true or false",
		"key=a&keys=a(" + strings.Repeat(",", watch.MaxKeys-1) + ")": "1 to 512 keys",
	} {
		h.expectRefusal(adminSecret, query, 400, text)
	}
	h.expectRefusal(h.login(admin.MaxLimit, 0).token("eve"), "keys=(public/a,wallet/ann)", 403, "")
}
