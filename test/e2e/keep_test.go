package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

// This file has an earlier build write the data that kept_test.go opens. All its keys and tokens guard nothing.

var (
	keepFrom    = flag.String("keep", "", "a `program` whose data to keep, in the folder of testdata that is named as its own is")
	keepPort    = flag.Int("keep-port", 0, "the first of 20 `ports` for it, which no other kept data has")
	keepFolders = flag.Bool("keep-folders", true, "keep its data folders, and not only a backup")
)

const keptSource = `
allow_read("cart/{sub}")
allow_call("count", write = ["cart/{sub}"])

def count(objects, args):
    objects[0].value = (objects[0].value or 0) + 1
    return objects[0].value

def refuse(objects, args):
    reject("sold out")

def touch(objects, args):
    pass

def crash(objects, args):
    return 1 // 0

def order(objects, args, ctx):
    objects[0].value = args
    ctx.later(40, "kept.count", write = ["followed"])
    ctx.later(0, "kept.crash", write = [objects[0].key])
    ctx.send("warehouse", args["number"])
`

// keeper fills a cluster of an earlier build, and notes what that must still have.
type keeper struct {
	*cluster
	kept
	api *client.Client
}

func TestKeepTheDataOfAnEarlierBuild(t *testing.T) {
	if *keepFrom == "" {
		t.Skip("`make keep` runs this")
	}
	dir := filepath.Join(keptFolder, filepath.Base(filepath.Dir(*keepFrom)))
	check(t, os.MkdirAll(keptFolder, 0o755))
	check(t, os.Mkdir(dir, 0o755))
	k := &keeper{kept: kept{FirstPort: *keepPort}}
	t.Setenv("FLETCH_ERASE_WITHIN", (2 * century).String())
	k.cluster = release{program: *keepFrom}.found(t, k.shape(), "--placement", "pull", "--receipts", century.String())
	k.api = k.at("osaka-1")

	k.setUp()
	k.writeObjects()
	k.outgrowLogs()
	k.writeWithReceipts()
	k.order()
	page := wholeKeptFeed(t, k.api)
	if k.Changes = page.Changes; len(page.Changes) == 0 || len(page.Gaps) > 0 {
		t.Fatalf("the feed has %d changes, and the gaps %v", len(page.Changes), page.Gaps)
	}
	for o, err := range k.api.Objects(within(t), "") {
		check(t, err)
		k.Objects = append(k.Objects, o)
	}
	operator := k.admin()
	operator.program = *keepFrom
	operator.types("backup --secrets "+filepath.Join(dir, "backup"), 0, "")
	if *keepFolders {
		k.dieWhileObjectsMove()
		k.pack(filepath.Join(dir, foldersFile))
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	check(t, encoder.Encode(k.kept))
	check(t, os.WriteFile(filepath.Join(dir, keptFile), []byte(text.String()), 0o644))
}

func (k *keeper) setUp() {
	t, ctx := k.t, within(k.t)
	for _, source := range []string{"def count(objects, args):\n    pass\n", keptSource} {
		check(t, k.Deploy(ctx, "kept", source))
	}
	reader, err := k.api.CreateToken(ctx, client.TokenSpec{Name: "reader", Scopes: []string{"read"}, Prefixes: []string{"seat/"}})
	check(t, err)
	revoked, err := k.api.CreateToken(ctx, client.TokenSpec{Name: "revoked", Scopes: []string{"read"}})
	check(t, err)
	check(t, k.api.RevokeToken(ctx, "revoked"))
	k.Reader, k.Revoked = reader.Secret, revoked.Secret

	const login = "https://kept.invalid"
	key, err := issuer.NewKey("ES256")
	check(t, err)
	_, err = k.api.PutIssuer(ctx, "login", client.IssuerSpec{Issuer: login, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key), Namespace: "kept"})
	check(t, err)
	k.User, err = key.Token("ann", century, map[string]any{"iss": login})
	check(t, err)
	check(t, k.api.SetOrigins(ctx, keptOrigin))

	k.serveWarehouse(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	endpoint, err := k.api.PutEndpoint(ctx, client.Endpoint{Name: "warehouse", URL: "http://" + k.warehouseAddr()})
	check(t, err)
	k.Secret = endpoint.Secret

	_, err = k.api.PutFeed(ctx, client.Feed{Name: keptFeed, Prefix: "seat/", KeepSeconds: int64(longestKeep / time.Second)})
	check(t, err)
}

// writeObjects leaves objects away from home, changed in part, and deleted.
func (k *keeper) writeObjects() {
	values := []string{`9223372036854775807`, `"Zo\u00eb, Zoë, 東京 <&>"`, `{"b":1.50,"a":[true,null,{}]}`, `false`, `""`}
	proxies := k.Processes()
	for i := range 60 {
		key := fmt.Sprintf("seat/%d%s", i, []string{"", "@osaka", "@seoul", "/a:b.c"}[i%4])
		for step := range 1 + i%3 {
			k.send(proxies[(i+step)%len(proxies)], k.Token, "PUT", "/v1/objects/"+key, fmt.Sprintf(`[%s,%d]`, values[i%len(values)], step))
		}
		if i%7 == 6 {
			check(k.t, k.api.Delete(within(k.t), key))
		}
	}
}

// outgrowLogs writes enough for every shelf to replace its log with a snapshot file. The values pack into next to nothing.
func (k *keeper) outgrowLogs() {
	for _, p := range k.Processes() {
		key := "bulk@" + p.Region
		for i := range 80 {
			k.send(p, k.Token, "PUT", "/v1/objects/"+key, `"`+strings.Repeat(fmt.Sprint(i%2), 250_000)+`"`)
		}
		k.send(p, k.Token, "PUT", "/v1/objects/"+key, "1")
	}
}

// writeWithReceipts makes one of every kind, and more on one object than it keeps itself.
func (k *keeper) writeWithReceipts() {
	proxies := k.Processes()
	note := func(token, method, path, body string) {
		k.Receipts = append(k.Receipts, k.send(proxies[len(k.Receipts)/20%len(proxies)], token, method, path, body))
	}
	note(k.Token, "PUT", "/v1/objects/price", `{"name": "Zo\u00eb", "amount": 1.50, "and": "<ë>"}`)
	note(k.Token, "POST", "/v1/txn", `{"get": ["price"], "put": {"gone": 1, "price": {"z": 1e2, "a": "\/"}}}`)
	note(k.Token, "POST", "/v1/txn", `{"if": {"price": 0}, "put": {"price": 0}}`)
	note(k.Token, "DELETE", "/v1/objects/gone", "")
	note(k.Token, "POST", "/v1/call/kept.refuse", `{"write": ["price"], "args": {"z": "\u00eb", "a": 2.0}}`)
	note(k.User, "POST", "/v1/call/kept.count", `{"write": ["`+usersCart+`"]}`)
	for range 70 {
		note(k.Token, "POST", "/v1/call/kept.count", `{"write": ["counter@seoul"]}`)
	}
}

// order leaves for each order a call that is pending, one that has failed, and a message that has been turned away.
func (k *keeper) order() {
	for i, p := range k.Processes() {
		body := fmt.Sprintf(`{"write": ["order/%d"], "args": {"number": %d}}`, i, i)
		k.Receipts = append(k.Receipts, k.send(p, k.Token, "POST", "/v1/call/kept.order", body))
	}
	eventually(k.t, func() error { return countFollowUps(k.t, k.api, client.Failed, keptOrders) })
}

func (k *keeper) send(p *dev.Process, token, method, path, body string) exchange {
	e := exchange{ID: client.NewID(), Method: method, Path: path, Body: body, ByUser: token == k.User}
	got := send(k.t, token, method, p.URL+path, body, "Idempotency-Key", e.ID)
	if got.status != http.StatusOK && got.Outcome != "rejected" {
		k.t.Fatalf("%s %s: %d %s", method, path, got.status, got.body)
	}
	e.Status, e.Answer = got.status, json.RawMessage(got.body)
	return e
}

// dieWhileObjectsMove kills all proxies with parcels on their way. The calls that pull the objects change none of them.
func (k *keeper) dieWhileObjectsMove() {
	for _, p := range k.Processes() {
		check(k.t, p.Slow(within(k.t), 100*time.Millisecond))
		api := k.at(p.Name)
		for _, o := range k.Objects {
			go func() {
				for strings.HasPrefix(o.Key, "seat/") && p.Running() {
					_, _ = api.Call(k.t.Context(), "kept.touch", client.Call{Write: []string{o.Key}})
				}
			}()
		}
	}
	time.Sleep(3 * time.Second)
	for _, p := range k.Processes() {
		p.Pause()
	}
	for _, p := range k.Processes() {
		p.Kill()
	}
}

func (k *keeper) pack(archive string) {
	names := []string{"plan.json"}
	for _, p := range k.Processes() {
		names = append(names, p.Name)
		if files, _ := fs.Glob(os.DirFS(p.Data), "store/snapshots/*"); len(files) == 0 {
			k.t.Errorf("%s has no snapshot file", p.Name)
		}
	}
	tree(".").must(k.t, append([]string{"tar", "--numeric-owner", "-czf", archive, "-C", k.Site.Dir}, names...)...)
}
