package e2e

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/backup"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

// s3 starts a server with the bucket "backups", and returns the environment that leads to it.
func s3(t *testing.T) []string {
	storage := s3mem.New()
	check(t, storage.CreateBucket("backups"))
	server := httptest.NewServer(gofakes3.New(storage).Server())
	t.Cleanup(server.Close)
	return []string{"AWS_ENDPOINT_URL=" + server.URL, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"}
}

func (c *cluster) admin(env ...string) terminal {
	admin := c.terminal(c.Awake()[0].Name, c.Token)
	admin.env = append(admin.env[:2], env...) // without a certificate authority
	return admin
}

const remindSource = `
allow_read("total@osaka")

def later(objects, args, ctx):
    ctx.later(3600, "tally.add", write=["reminded@frankfurt"], args={"text": "é"})
`

func TestABackupUnderLoadLosesItsHolderAndFillsASmallerClusterFromS3(t *testing.T) {
	t.Parallel()
	storage, ctx := s3(t), within(t)
	old := start(t, dev.Options{Regions: 5, Proxies: 2, NoDelays: true})
	admin, api := old.admin(storage...), old.at(old.Processes()[9].Name)
	key, err := issuer.NewKey("ES256")
	check(t, err)
	_, err = api.PutIssuer(ctx, "login", client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key)})
	check(t, err)
	check(t, api.SetOrigins(ctx, "https://shop.example"))
	_, err = api.Deploy(ctx, "remind", remindSource)
	check(t, err)
	token := admin.types("token create counts --scope read --prefix count/", 0, "")
	secret := admin.types("endpoint set warehouse https://warehouse.invalid", 0, "whsec_")
	once := "call remind.later -w plan --id " + client.NewID()
	admin.types(once, 0, "")

	l := old.load()
	acknowledged := l.highest.Load()
	where, err := api.Where(ctx, total)
	check(t, err)
	taken := make(chan string)
	go func() {
		taken <- admin.types("backup s3://backups/monday --secrets --cluster "+old.ManifestPath(), 0, "1 follow-ups")
	}()
	time.Sleep(time.Second)
	old.Process(where.Holder).Kill()
	<-taken
	l.finish()
	admin = old.admin(storage...)
	admin.types("backup s3://backups/monday", 1, "not empty")
	admin.types("restore s3://backups/monday", 1, "has objects")
	admin.types("restore s3://backups/tuesday", 1, "no backup")
	old.Stop()

	c := start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true})
	admin = c.admin(storage...)
	admin.types("restore s3://backups/monday", 0, "frankfurt, virginia")
	admin.types("restore s3://backups/monday", 1, "finished that restore earlier")
	var sum int64
	for o, err := range connect(t, client.Config{URLs: []string{c.Processes()[0].URL}, Token: token}).Objects(ctx, "count/") {
		check(t, err)
		count, _ := strconv.ParseInt(string(o.Value), 10, 64)
		sum += count
	}
	if sum < acknowledged {
		t.Errorf("%d operations were acknowledged before the backup, and it has %d", acknowledged, sum)
	}
	shopper, err := key.Token("ann", time.Hour, nil)
	check(t, err)
	expect(t, connect(t, client.Config{URLs: []string{c.Processes()[0].URL}, Token: shopper}), total, fmt.Sprint(sum))
	admin.types(once, 3, "before the backup")
	admin.types("follow-ups list --state pending --json", 0, `"args":{"text":"é"}`)
	admin.types("endpoint set warehouse https://warehouse.invalid", 0, secret)
	admin.types("cors", 0, "https://shop.example")
	admin.types("call tally.add -w "+total, 0, fmt.Sprint(sum+1))
}

func TestAnImportThatIsInterruptedServesNothingUntilItIsFinished(t *testing.T) {
	t.Parallel()
	const objects = 12_000
	c, dir := start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true}), t.TempDir()
	admin, api := c.admin(), c.at(c.Processes()[0].Name)
	var lines bytes.Buffer
	for n := range objects {
		fmt.Fprintf(&lines, `{"key": "item/%d@atlantis", "value": {"n": %d, "text": "%0500d"}}`+"\n", n, n, 0)
	}
	write := func(name, text string) string {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	items := write("items.jsonl", lines.String())
	admin.types("restore "+write("twice.jsonl", lines.String()+`{"key":"item/7@atlantis","value":1}`), 1, "line 12001: item/7@atlantis is there twice")
	admin.types("get item/7", 1, "there is no object")

	source, err := backup.Verify(within(t), items, nil)
	check(t, err)
	ctx, interrupt := context.WithCancel(within(t))
	defer interrupt()
	_, err = source.Restore(ctx, api, backup.RestoreOptions{Progress: func(_ string, done, _ int64) {
		if done > 0 {
			interrupt()
		}
	}})
	if err == nil {
		t.Fatal("the import was not interrupted")
	}
	admin.types("get item/0@atlantis --timeout 1s", 1, "a restore is under way")
	admin.types("status", 1, "restore has not finished")
	admin.types("backup "+filepath.Join(dir, "half"), 1, "has not finished")
	admin.types("restore "+write("other.jsonl", `{"key":"a","value":1}`), 1, "another restore")
	admin.types("restore "+items, 0, "12,000 objects")
	admin.types("get item/11999@atlantis", 0, `"n":11999`)

	admin.types("endpoint set warehouse https://warehouse.invalid", 0, "whsec_")
	copied := filepath.Join(dir, "copy")
	admin.types("backup "+copied, 0, "12,000 objects")
	admin.types("verify-backup "+copied, 0, "is whole")
	expectReadable(t, copied, objects)
}

// expectReadable uses nothing of Fletch's.
func expectReadable(t *testing.T, dir string, objects int) {
	t.Helper()
	if _, err := exec.LookPath("sha256sum"); err == nil {
		sums := exec.Command("sha256sum", "-c", "SHA256SUMS")
		sums.Dir = dir
		check(t, sums.Run())
	}
	manifest, err := os.ReadFile(filepath.Join(dir, "backup.json"))
	check(t, err)
	if strings.Contains(string(manifest), "whsec_") || strings.Contains(string(manifest), "PRIVATE") {
		t.Errorf("a secret is in %s", manifest)
	}
	file, err := os.Open(filepath.Join(dir, "objects-00000.jsonl.gz"))
	check(t, err)
	defer file.Close()
	text, err := gzip.NewReader(file)
	check(t, err)
	for lines := json.NewDecoder(text); ; objects-- {
		var o client.Object
		if err := lines.Decode(&o); err == io.EOF && objects == 0 {
			return
		} else if err != nil || !strings.HasPrefix(o.Key, "item/") || !o.Exists() {
			t.Fatalf("with %d objects to go: %+v, %v", objects, o, err)
		}
	}
}

func TestANewDevClusterCanBeRestoredIntoUntilItIsUsed(t *testing.T) {
	t.Parallel()
	dir := folder(t)
	manifest, items := filepath.Join(dir, "cluster.json"), filepath.Join(dir, "items.jsonl")
	check(t, os.WriteFile(items, []byte(`{"key":"cart/9000000@osaka","value":1}`), 0o600))
	background(t, filepath.Join(dir, "dev.log"), nil, binary, "dev", "--regions", "3", "--proxies", "2", "--dir", dir, "--port", "0")
	eventually(t, func() error {
		_, err := os.Stat(manifest)
		return err
	})
	user, cluster := terminal{t: t}, " --timeout 60s --cluster "+manifest
	user.types("put mine 1"+cluster, 0, "")
	user.types("restore "+items+cluster, 1, "has objects")
	user.types("list"+cluster, 0, "event/9000000/counter@osaka")
	user.types("delete mine"+cluster, 0, "")
	user.types("restore "+items+cluster, 0, "are restored")
	if keys := user.types("list"+cluster, 0, ""); keys != "cart/9000000@osaka" {
		t.Errorf("the cluster has %q", keys)
	}
}

func sixProxies(t *testing.T) *cluster {
	return start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true})
}

// endsWell runs a line whose failure may be right.
func endsWell(u terminal, line string) bool {
	cmd := exec.CommandContext(within(u.t), binary, strings.Fields(line)...)
	cmd.Env = append(os.Environ(), u.env...)
	output, err := cmd.CombinedOutput()
	u.t.Logf("fletch %s: %v: %s", strings.Fields(line)[0], cmd.ProcessState, output)
	return err == nil
}
