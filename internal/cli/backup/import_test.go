package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/klauspost/compress/gzip"

	"github.com/halden-market/fletch/internal/shell/jsonl"
	"github.com/halden-market/fletch/internal/shell/plaintext/saved"
)

const twoLines = `{"key": "a", "value": "Zoë 🎫"}` + "\n" + `{"key": "b", "value": [1, 2]}`

func expectTwoLines(t *testing.T, location string) {
	t.Helper()
	source, err := Verify(t.Context(), location, nil)
	must(t, err)
	var got string
	must(t, source.Each(t.Context(), func(o *jsonl.Object) error {
		got += string(o.Key) + "=" + string(o.Value) + ";"
		return nil
	}))
	if got != `a="Zoë 🎫";b=[1,2];` {
		t.Errorf("%s reads as %s", location, got)
	}
}

func TestAnImportIsReadHoweverItWasSavedAndNamed(t *testing.T) {
	for _, name := range []string{"x.jsonl", "x.ndjson", "X.JSONL", "x.json", "x.txt", "export"} {
		saved.Each(t, name, twoLines, func(t *testing.T, path string) {
			expectTwoLines(t, path)
			text, err := os.ReadFile(path)
			must(t, err)
			var packed bytes.Buffer
			packer := gzip.NewWriter(&packed)
			_, _ = packer.Write(text) // a buffer cannot fail
			must(t, packer.Close())
			must(t, os.WriteFile(path+".GZ", packed.Bytes(), 0o600))
			expectTwoLines(t, path+".GZ")
		})
	}
}

func TestAFolderIsABackupWhateverItsName(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "monday.ndjson")
	must(t, os.CopyFS(dir, os.DirFS(written(t, nil))))
	if source, err := Verify(t.Context(), dir, nil); err != nil || source.Objects == 0 {
		t.Errorf("got %v", err)
	}
}

func TestWhatIsNoImportIsToldWhatOneIs(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "seats.csv"), []byte("id,row\n1,A\n"), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "seats.json"), []byte("[\n{\"id\": 1}\n]\n"), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "empty.jsonl"), []byte("\ufeff\r\n"), 0o600))
	must(t, syscall.Mkfifo(filepath.Join(dir, "pipe"), 0o600))
	for location, says := range map[string]string{
		filepath.Join(dir, "seats.csv"):              "one JSON object on each line",
		filepath.Join(dir, "seats.json"):             "one JSON object on each line",
		filepath.Join(written(t, nil), manifestName): "a backup is a whole folder",
		filepath.Join(dir, "empty.jsonl"):            "has no objects",
		filepath.Join(dir, "pipe"):                   "save it to a file first",
		filepath.Join(dir, "missing.csv"):            "missing.csv: no such file",
	} {
		if _, err := Verify(t.Context(), location, nil); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s gives %v", location, err)
		}
	}
}
