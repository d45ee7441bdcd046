package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/backup"
	"github.com/halden-market/fletch/internal/core/format"
)

// expectRun runs a command, and checks its exit code and that it said something.
func expectRun(t *testing.T, input string, args []string, code int, says ...string) {
	t.Helper()
	var out bytes.Buffer
	root := newRoot()
	root.SetArgs(args)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&out)
	root.SetErr(&out)
	got := 0
	if err := root.ExecuteContext(t.Context()); err != nil {
		got = exitCode(err)
		out.WriteString(err.Error())
	}
	for _, text := range says {
		if got != code || !strings.Contains(out.String(), text) {
			t.Errorf("fletch %s: exit %d with\n%s\nwant %d with %q", strings.Join(args, " "), got, &out, code, text)
		}
	}
}

func TestTry(t *testing.T) {
	file := filepath.Join(t.TempDir(), "bank.star")
	if err := os.WriteFile(file, []byte(`def move(objects, args):
    source, target = objects
    if source.value < args:
        reject("too little")
    source.value -= args
    target.value = (target.value or 0) + args
    return source.value

allow_call("move", write = ["{sub}", "{payee}"])
`), 0o600); err != nil {
		t.Fatal(err)
	}
	try := func(rest string) []string { return append([]string{"try", file}, strings.Fields(rest)...) }
	expectRun(t, "", try("move -w a,b --set a=9007199254740995 -a 2"), 0, "9007199254740993\na = 9007199254740993\nb = 2\n")
	expectRun(t, `{"a": 5, "b": 1}`, try("move -w a -w b --objects - -a 2 --json"), 0, `{"result":3,"changed":["a","b"],"objects":{"a":3,"b":3}}`)
	expectRun(t, "", try("move -w a,b --set a=1 -a 2"), 2, "rejected: too little")
	expectRun(t, "", try("move -w a,b -a 2"), 4, "bank.star:3")
	expectRun(t, "", try("move -w a,b --set a=5 -a 2 --as sub=a,payee=b"), 0, "b = 2")
	expectRun(t, "", try("move -w a,b --set a=5 -a 2 --as sub=b,payee=b"), 2, "may call bank.move only")
	expectRun(t, "", try("move -w a,b --set a=5 -a 2 --time"), 0, " steps and ", "a = 3")
	expectRun(t, "", try("move -w a -r a"), 1, "named twice")
	expectRun(t, "", try("mover -w a"), 1, `no procedure "mover"`)
	expectRun(t, "", try("move -w a -a word"), 1, "not JSON", "hint:")
}

// strandedCluster answers as a cluster with one stranded shelf, and counts the
// requests that would change it.
func strandedCluster(t *testing.T) *atomic.Int32 {
	var changes atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.Method + " " + r.URL.Path {
		case "GET /v1/status":
			_ = json.NewEncoder(w).Encode(client.Status{
				Complete: true,
				Proxies:  []client.ProxyStatus{{Name: "a", State: "up", Up: true}, {Name: "b", State: "absent"}},
				Shelves:  []client.ShelfStatus{{ID: 1, Holder: "a"}, {ID: 7, Region: "osaka", Stranded: true, Voters: []string{"a", "b", "c"}}},
				Outages:  []client.Outage{{Cause: "no_quorum", Commands: []string{"fletch recover 7"}}},
			})
		case "POST /v1/shelves/7/recover":
			changes.Add(1)
			_ = json.NewEncoder(w).Encode(client.Change{Detail: "revived"})
		case "GET /v1/shelves/7/recovery":
			_ = json.NewEncoder(w).Encode(client.Recovery{
				Done: true, Successor: 8, Shelves: []client.LostShelf{{ID: 7, Survivor: "a"}}, Lost: client.KeyList{Count: 3, Keys: []string{"gone"}},
			})
		default:
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("FLETCH_URL", server.URL)
	t.Setenv("FLETCH_TOKEN", "t")
	return &changes
}

func TestAReportWarnsThatInheritedObjectsMayBeInNoList(t *testing.T) {
	var out strings.Builder
	describeRecovery(&out, &client.Recovery{Shelves: []client.LostShelf{{ID: 7, Survivor: "a", InheritedFrom: []uint32{3}}}})
	if !strings.Contains(out.String(), "Shelf 7 had taken over from shelves [3]") {
		t.Error(out.String())
	}
}

func TestARefusedRecoverySaysWhichShelvesItHasGivenUp(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/shelves/8/recover" {
			w.WriteHeader(http.StatusBadRequest)
			_, _ = w.Write([]byte(`{"outcome":"refused","sure_for":"*","code":"invalid","detail":"shelf 8 cannot be fenced"}`))
			return
		}
		_ = json.NewEncoder(w).Encode(client.Status{Complete: true, Shelves: []client.ShelfStatus{{ID: 7, Stranded: true}, {ID: 8, Stranded: true}}})
	}))
	defer server.Close()
	t.Setenv("FLETCH_TOKEN", "t")
	expectRun(t, "", []string{"recover", "7", "8", "--accept-data-loss", "--url", server.URL}, 1, "cannot be fenced", "shelves [7] have been given up")
}

func TestAShelfInAnOutageIsNotSaidToNeedNoRecovery(t *testing.T) {
	status := &client.Status{Shelves: []client.ShelfStatus{{ID: 7, Holder: "a"}, {ID: 8, Holder: "b"}}, Outages: []client.Outage{{Groups: []uint32{7}}}}
	for shelf, refused := range map[string]bool{"7": false, "8": true} {
		if _, _, err := shelvesToRecover(t.Context(), nil, status, []string{shelf}); (err != nil) != refused {
			t.Errorf("shelf %s gets %v", shelf, err)
		}
	}
}

func TestAWordForOneShelfGivesUpNoSurvivorOfAnother(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/shelves/7/recover":
			t.Errorf("shelf 7 is being recovered already, and gets %s", r.URL)
		case "/v1/status":
			_ = json.NewEncoder(w).Encode(client.Status{Complete: true, Shelves: []client.ShelfStatus{{ID: 8, Stranded: true}}})
		default:
			_ = json.NewEncoder(w).Encode(client.Recovery{Done: true, Successor: 9})
		}
	}))
	defer server.Close()
	t.Setenv("FLETCH_TOKEN", "t")
	expectRun(t, "", []string{"recover", "7", "8", "--accept-data-loss", "--assume-stopped", "--url", server.URL}, 0)
}

func TestTheAdviceToAssumeAStopNamesOnlyTheUnfencedShelves(t *testing.T) {
	if said := unfencedError([]uint32{7, 9}).Error(); !strings.Contains(said, "`fletch recover 7 9 --assume-stopped`") {
		t.Error(said)
	}
}

func TestRecoveryTakesAnExplicitWord(t *testing.T) {
	changes := strandedCluster(t)
	expectRun(t, "", []string{"status"}, 1, "Shelf 7 in osaka is STRANDED", "a (up), b (absent), c (removed)", "fletch recover 7")
	expectRun(t, "", []string{"status", "--json"}, 1, `"cause":"no_quorum"`)
	for _, typed := range []string{"", "y\n", "yes\n", "recover shelf 1\n"} {
		expectRun(t, typed, []string{"recover", "7"}, 1, "may be lost", "nothing was changed")
	}
	expectRun(t, "", []string{"recover", "1", "--accept-data-loss"}, 1, "needs no recovery")
	if changes.Load() != 0 {
		t.Fatal("a shelf was recovered without confirmation")
	}
	expectRun(t, "recover shelf 7\n", []string{"recover", "7"}, 0, "revived")
	expectRun(t, "", []string{"recover", "7", "--accept-data-loss"}, 0, "revived as shelf 8", "gone", "2 more", "3 names are LOST")
}

func TestFailuresHaveHints(t *testing.T) {
	strandedCluster(t)
	id := client.NewID()
	expectRun(t, "", strings.Fields("put k 1 --timeout 1s --json --id "+id), 3, `{"outcome":"unknown"`, "--id "+id)
	expectRun(t, "", strings.Fields("put k 1 --timeout 200ms --url http://127.0.0.1:1"), 1, "refused", "no proxy answered")
	expectRun(t, "", strings.Fields("put k"), 1, "usage: fletch put KEY VALUE", "for example")
	expectRun(t, "", strings.Fields("txn --if k=null"), 1, "whole number")
	t.Setenv("FLETCH_URL", "")
	expectRun(t, "", strings.Fields("get k"), 1, "fletch dev")
}

// An unset variable in a script must not make a token for every key.
func TestAnOverloadedCommandSaysWhenToTryAgain(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/caller" { // for the epoch
			return
		}
		w.Header().Set("Retry-After", "20")
		w.WriteHeader(http.StatusTooManyRequests)
		_, _ = w.Write([]byte(`{"outcome":"refused","sure_for":"*","code":"overloaded","detail":"at priority ` + r.Header.Get("Fletch-Priority") + `"}`))
	}))
	defer server.Close()
	t.Setenv("FLETCH_TOKEN", "t")
	expectRun(t, "", []string{"put", "k", "1", "--priority", "low", "--url", server.URL}, 1, "at priority low; try again in 2")
}

func TestAnEmptyPrefixMakesNoToken(t *testing.T) {
	strandedCluster(t)
	expectRun(t, "", []string{"token", "create", "till", "--scope", "write", "--prefix", ""}, 1, "--prefix is empty")
}

func TestEveryCommandHasAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Runnable() && !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(newRoot())
}

func TestVersion(t *testing.T) {
	stamp = "0123456789ab"
	t.Cleanup(func() { stamp = "" })
	expectRun(t, "", []string{"version"}, 0, stamp)
	expectRun(t, "", []string{"version", "--json"}, 0, fmt.Sprintf(`"oldest_cluster_version":%d,"newest_cluster_version":%d`, format.Oldest, format.Newest))
	expectRun(t, "", []string{"--version"}, 0, "fletch version")
}

func TestAPrintedCommandReachesTheClusterAsStatusDid(t *testing.T) {
	t.Setenv("FLETCH_URL", "")
	status := &client.Status{Proxy: "a", Proxies: []client.ProxyStatus{{Name: "a", URL: "https://a", Up: true}, {Name: "b", URL: "https://b", Up: true}}}
	const confirm, revive = "fletch confirm-disk b --url https://b", "fletch recover 7"
	for _, c := range []struct {
		remote        remote
		command, want string
	}{
		{remote{}, confirm, "fletch confirm-disk b --via b"},
		{remote{manifest: "c.json"}, revive, "fletch recover 7 --cluster c.json --via a"},
		{remote{urls: "https://a", caFile: "ca.pem"}, confirm, confirm + " --ca ca.pem"},
		{remote{urls: "https://a", tokenFile: "token"}, revive, "fletch recover 7 --url https://a --token-file token"},
	} {
		if have := c.remote.spell(c.command, status); have != c.want {
			t.Errorf("%q is not %q", have, c.want)
		}
	}
}

func TestAnEmptyFlagIsNotTakenForItsDefault(t *testing.T) {
	for _, flag := range []string{"--url", "--token-file", "--cluster", "--via"} {
		expectRun(t, "", []string{"safe-to-stop", flag, ""}, 1, flag+" is empty")
	}
	expectRun(t, "", []string{"endpoint", "set", "bank", "https://bank.invalid", "--secret-file", ""}, 1, "--secret-file is empty")
	for _, command := range []string{
		"token create on-call --scope admin --ttl", "put k 1 --id", "recover-atlas --data", "confirm-disk osaka-1 --data", "deploy m.star --module",
		"issuer add shop --namespace", "issuer add shop --jwks-file", "issuer add shop --jwks-url", "get k --ca", "token recover --data",
		"txn --put a=1 --delete", "txn --delete a --delete", "call m.f -w k --read", "token create till --scope call --procedure",
	} {
		args := strings.Fields(command)
		expectRun(t, "", append(args, ""), 1, args[len(args)-1]+" is empty")
	}
}

func TestAListIsNotCutAtANewline(t *testing.T) {
	for _, command := range []string{"txn --put a=1 --delete", "txn --get", "call m.f --write", "token create till --prefix", "serve --join"} {
		args := strings.Fields(command)
		for _, list := range []string{"a\nb", "a,b\r\nc", "a\nb\""} {
			expectRun(t, "", append(args, list, "--no-such-flag"), 1, args[len(args)-1]+" has several lines")
		}
		expectRun(t, "", append(args, "a,\"b\nc\"\n", "--no-such-flag"), 1, "unknown flag")
	}
	expectRun(t, "", []string{"try", "--as", "sub=ann\nhome=osaka", "--no-such-flag"}, 1, "--as has several lines")
}

func TestAnEmptySecretFileDoesNotKeepTheOldSecret(t *testing.T) {
	t.Setenv("FLETCH_TOKEN", "t")
	expectRun(t, "", []string{"endpoint", "set", "bank", "https://bank.invalid", "--endpoint-ca", "", "--secret-file", os.DevNull,
		"--url", "http://127.0.0.1:1"}, 1, os.DevNull+" is empty")
}

func TestABackupIsNotGivenTheNameOfAnImport(t *testing.T) {
	t.Setenv("FLETCH_TOKEN", "t")
	expectRun(t, "", []string{"backup", filepath.Join(t.TempDir(), "monday.jsonl"), "--url", "http://127.0.0.1:1"}, 1, "give it another name")
}

func TestOnlyCommandsThatTakeAnIDAreToldToRepeatWithIt(t *testing.T) {
	unknown := &client.Error{Outcome: client.Unknown, ID: client.NewID()}
	for _, path := range []string{"put", "delete", "call", "follow-ups drop", "follow-ups retry"} {
		cmd, _, err := newRoot().Find(strings.Fields(path))
		if err != nil {
			t.Fatal(err)
		}
		said := (&printer{cmd: cmd}).failure(unknown).Error()
		if strings.Contains(said, "--id") != (cmd.Flags().Lookup("id") != nil) {
			t.Errorf("%s says: %s", path, said)
		}
	}
}

// The first time, each of these took effect at the proxy that is asked, and was not confirmed.
func TestAskingAgainWaitsForARemovalThatWasNotConfirmed(t *testing.T) {
	var confirmed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || confirmed.Load() {
			_, _ = w.Write([]byte(`{"current":{"id":1}}`))
			return
		}
		w.WriteHeader(http.StatusGatewayTimeout)
		_, _ = w.Write([]byte(`{"outcome":"unknown","code":"timeout","detail":"ask again"}`))
	}))
	defer server.Close()
	t.Setenv("FLETCH_TOKEN", "t")
	for command, complaint := range map[string]string{
		"token revoke gone":    "no token has that name",
		"issuer remove gone":   "no issuer has that name",
		"endpoint remove gone": "no endpoint has that name",
		"authority finish":     "no rotation is under way",
		"authority cancel":     "no rotation is under way",
	} {
		args := strings.Fields(command + " --url " + server.URL)
		confirmed.Store(false)
		expectRun(t, "", append(args, "--timeout", "1s"), 3, "unknown")
		confirmed.Store(true)
		expectRun(t, "", args, 1, complaint)
	}
}

// readerFunc lets a test act while a command waits for its input.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestAConfirmationHoldsForTheOutageThatItWasAskedAbout(t *testing.T) {
	var version atomic.Uint64
	version.Store(5)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.URL.Query().Get("since") != "5" {
			t.Errorf("the command sends %s", r.URL)
		}
		shelves := []client.ShelfStatus{{ID: 7, Stranded: true}, {ID: 8, Stranded: true}}
		if r.URL.Path == "/v1/status" {
			_ = json.NewEncoder(w).Encode(client.Status{AtlasVersion: version.Load(), Shelves: shelves})
		} else {
			_ = json.NewEncoder(w).Encode(client.Recovery{Done: true})
		}
	}))
	defer server.Close()
	t.Setenv("FLETCH_TOKEN", "t")
	root := newRoot()
	root.SetArgs([]string{"recover", "7", "8", "--url", server.URL})
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetIn(readerFunc(func(p []byte) (int, error) {
		version.Add(1)
		return copy(p, "recover shelf 7 8\n"), nil
	}))
	if err := root.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// Somebody adds the name just after the command has looked for it.
func TestARemovalThatFindsNoSuchNameHasRemovedNothing(t *testing.T) {
	t.Setenv("FLETCH_TOKEN", "t")
	for _, command := range []string{"token revoke", "issuer remove", "endpoint remove"} {
		var looked, removed atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodDelete && strings.HasSuffix(r.URL.Path, "/fresh") {
				removed.Store(true)
			}
			if looked.Swap(true) && !removed.Load() {
				_, _ = w.Write([]byte(`{"tokens":[{"name":"fresh"}],"issuers":[{"name":"fresh"}],"endpoints":[{"name":"fresh"}]}`))
			} else {
				_, _ = w.Write([]byte(`{}`))
			}
		}))
		expectRun(t, "", strings.Fields(command+" fresh --url "+server.URL), 0, "fresh is re")
		server.Close()
		if !removed.Load() {
			t.Errorf("%s has sent no removal", command)
		}
	}
}

func TestAVersionIsDecimal(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/caller" { // for the epoch
			return
		}
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(map[string]string{
			"outcome": "refused", "sure_for": "*", "code": "invalid", "detail": "asked for " + strings.Trim(r.Header.Get("If-Match"), `"`) + r.URL.RawQuery,
		})
	}))
	defer server.Close()
	t.Setenv("FLETCH_URL", server.URL)
	t.Setenv("FLETCH_TOKEN", "t")
	for command, says := range map[string]string{
		"put k 1 --if-version 010":        "asked for 10",
		"delete k --if-version 010":       "asked for 10",
		"procedures show m --version 010": "version=10",
		"procedures rollback m --to 010":  "to=10",
		"put k 1 --if-version 0x10":       "a decimal number",
	} {
		expectRun(t, "", strings.Fields(command), 1, says)
	}
}

func TestSafeToStopTakesAURLThatSeveralProxiesAdvertiseForABalancer(t *testing.T) {
	const url = "https://fletch.example"
	status := &client.Status{Proxy: "seoul-1", Proxies: []client.ProxyStatus{{Name: "osaka-1", URL: url}, {Name: "seoul-1", URL: url}}}
	if checkAnswerer(status, url, nil) == nil {
		t.Error("seoul-1 may answer for osaka-1")
	}
	if err := checkAnswerer(status, url, []string{"seoul-1"}); err != nil {
		t.Error(err)
	}
}

func TestServeRefusesMoreHostsThanAHandshakeHasRoomFor(t *testing.T) {
	hosts := strings.Repeat(strings.Repeat("a", 38)+",", 160) + "a"
	expectRun(t, "", []string{"serve", "--data", t.TempDir(), "--tls-name", hosts}, 1, "--tls-name have over")
}

func TestARestoreGivesUpOnASilentServiceAfterItsPatience(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "1000")
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_ = http.NewResponseController(w).Flush()
		select {
		case <-r.Context().Done():
		case <-time.After(backup.DefaultPatience / 2): // and the file ends too soon, which is another error
		}
	}))
	defer service.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", service.URL)
	t.Setenv("AWS_REGION", "north")
	t.Setenv("FLETCH_TOKEN", "t")
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	expectRun(t, "", []string{"restore", "s3://backups/items.jsonl", "--patience", "1s", "--url", service.URL}, 1, "i/o timeout")
}

func TestAReviewHoldsARecoveryThatHasBegunOrSaysThatItIsTooLate(t *testing.T) {
	t.Setenv("FLETCH_TOKEN", "secret")
	for _, published := range []bool{false, true} {
		var held atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/v1/shelves/7/recover":
				held.Store(!published && r.URL.Query().Get("review") == "true" && r.URL.Query().Get("assume_stopped") == "false")
				_, _ = w.Write([]byte("{}"))
			case "/v1/shelves/7/recovery":
				_ = json.NewEncoder(w).Encode(client.Recovery{Shelves: []client.LostShelf{{ID: 7}}, Successor: 9, AwaitsApproval: held.Load(), Done: !held.Load()})
			default:
				_ = json.NewEncoder(w).Encode(client.Status{})
			}
		}))
		if args := []string{"recover", "7", "--review", "--url", server.URL}; published {
			expectRun(t, "", args, 1, "too late for a review")
		} else {
			expectRun(t, "", args, 0, "PLAN 9", "fletch recover 7 --approve 9")
		}
		server.Close()
	}
}
