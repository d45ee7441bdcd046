package main

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestNoCommandTakesARemotePlaceForALocalOne(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer proxy.Close()
	t.Setenv("FLETCH_URL", proxy.URL)
	t.Setenv("FLETCH_TOKEN", "t")
	t.Chdir(t.TempDir())
	for _, line := range []string{
		"backup PLACE", "salvage PLACE folder", "restore PLACE", "verify-backup PLACE", "authority export PLACE",
		"feed follow orders --until-caught-up --to PLACE", "feed follow orders --until-caught-up --cursor-file PLACE",
		"import PLACE", "import rows.jsonl --progress-file PLACE", "test --junit PLACE",
		"dev --regions 0 --dir PLACE", "init --name a --region osaka --data PLACE", "serve --log-level none --data PLACE",
	} {
		for _, place := range []string{"s3:/ann:sesame@backups/monday.jsonl", "host=db password=sesame", "~/sesame"} {
			args := strings.Fields(line)
			args[slices.Index(args, "PLACE")] = place
			expectRefusal(t, args, "looks like")
		}
	}
	if left, _ := os.ReadDir("."); len(left) > 0 {
		t.Errorf("they have made %v", left)
	}
}

func TestAnAddressThatCannotBeUsedIsNotRepeated(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"feeds":[{"name":"orders"}]}`)
	}))
	defer proxy.Close()
	for name, value := range map[string]string{"FLETCH_URL": proxy.URL, "FLETCH_TOKEN": "t", "AWS_ENDPOINT_URL_S3": proxy.URL, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"} {
		t.Setenv(name, value)
	}
	for _, line := range []string{
		"backup s3://ann:sesame@backups/monday", "restore s3://ann:sesame/x@backups/monday", "backup s3://backups/$SESAME", "backup s3://backups/a?secret=sesame",
		"feed follow orders --to postgres://ann:sesame/x@127.0.0.1/shop", "feed follow orders --to postgres://127.0.0.1/shop?password=sesame&sslmode=none",
	} {
		expectRefusal(t, strings.Fields(line), "")
	}
}

func expectRefusal(t *testing.T, args []string, says string) {
	t.Helper()
	root := newRoot()
	root.SetArgs(args)
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), says) || strings.Contains(strings.ToLower(err.Error()), "sesame") {
		t.Errorf("%q ends with %v", args, err)
	}
}

func TestAnAuthorityIsExportedToWhereALinkLeads(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer proxy.Close()
	t.Setenv("FLETCH_URL", proxy.URL)
	t.Setenv("FLETCH_TOKEN", "t")
	t.Chdir(t.TempDir())
	root := newRoot()
	root.SetArgs([]string{"authority", "export", "ca.pem"})
	root.SetOut(io.Discard)
	if err := errors.Join(os.WriteFile("shared.pem", []byte("old"), 0o600), os.Symlink("shared.pem", "ca.pem"), root.ExecuteContext(t.Context())); err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile("shared.pem"); err != nil || string(text) == "old" {
		t.Errorf("it has %q: %v", text, err)
	}
}
