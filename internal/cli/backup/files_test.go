package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/jsonl"
)

var entries = []backup.Entry{
	{Key: "a", Version: 3, Value: []byte(`{"n":9223372036854775807,"text":"\u003c é"}`)},
	{Key: "b@osaka", Version: 1, Value: []byte("1e2"), FollowUps: []*object.FollowUp{{
		ID: object.NewOpID(7, 1, 1), Call: &object.Call{Module: "shop", Function: "expire", Args: []byte(`["\u003c",1.0]`)},
		Keys: []object.Key{"b@osaka", "a"}, Writes: 1, Caller: 9, Allowance: 1024, Region: "seoul",
		Progress: object.Progress{Tries: 2, RetryAt: 8, Error: "oops", Failed: true},
	}}},
	{Key: "~1@osaka", FollowUps: []*object.FollowUp{{ID: object.NewOpID(7, 2, 2), Message: &object.Message{Endpoint: "bank", Value: []byte("5")}}}},
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// written makes a backup with a file for each entry.
func written(t *testing.T, adding error) (dir string) {
	dir = t.TempDir()
	w := newWriter(t.Context(), folder(dir), &Manifest{})
	for i := range entries {
		must(t, w.add(&entries[i]))
		w.closeFile()
	}
	if _, err := w.finish(adding); !errors.Is(err, adding) {
		t.Fatal(err)
	}
	return dir
}

func TestABackupReadsAsItWasWritten(t *testing.T) {
	source, err := Verify(t.Context(), written(t, nil), nil)
	must(t, err)
	var read []backup.Entry
	must(t, source.Each(t.Context(), func(o *jsonl.Object) error {
		read = append(read, backup.Entry{Key: o.Key, Version: o.Version, Value: o.Value, FollowUps: o.FollowUps})
		return nil
	}))
	if !reflect.DeepEqual(read, entries) || source.Objects != 2 || source.FollowUps != 2 {
		t.Errorf("%+v reads as %+v", source.Manifest, read)
	}
}

func TestAnyDamageToABackupIsFound(t *testing.T) {
	dir := written(t, nil)
	files, err := os.ReadDir(dir)
	must(t, err)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		whole, err := os.ReadFile(path)
		must(t, err)
		refused := func(how string) {
			if _, err := Verify(t.Context(), dir, nil); err == nil {
				t.Errorf("%s passes %s", file.Name(), how)
			}
		}
		for i := range len(whole) - 1 {
			damaged := bytes.Clone(whole)
			damaged[i] ^= 1
			must(t, os.WriteFile(path, damaged, 0o600))
			refused(fmt.Sprint("with a wrong bit in byte ", i))
			must(t, os.WriteFile(path, whole[:i], 0o600))
			refused(fmt.Sprint("when it is cut off at ", i))
		}
		must(t, os.Remove(path))
		refused("when it is missing")
		must(t, os.WriteFile(path, whole, 0o600))
	}
}

func TestABackupWhoseMergeHasFailedIsNoBackup(t *testing.T) {
	if _, err := Verify(t.Context(), written(t, errors.New("incomplete")), nil); err == nil || !strings.Contains(err.Error(), "never finished") {
		t.Error(err)
	}
}

func nested(depth int) string { return strings.Repeat("[", depth) + "1" + strings.Repeat("]", depth) }

func TestABackupThatARestoreWouldRefuseIsNotFinished(t *testing.T) {
	heavy := backup.Entry{Key: "a"}
	for n := range uint64(jsonl.MaxBatch / object.MaxFollowUpValue) {
		message := &object.Message{Endpoint: "e", Value: fmt.Appendf(nil, `"%0*d"`, object.MaxFollowUpValue-2, 0)}
		heavy.FollowUps = append(heavy.FollowUps, &object.FollowUp{ID: object.NewOpID(7, n, n), Message: message})
	}
	module := func(source string) client.RestoreSpec {
		return client.RestoreSpec{Setup: client.Setup{Modules: []client.ModuleSource{{Module: client.Module{Name: "m"}, Source: source}}}}
	}
	for want, c := range map[string]struct {
		entries []backup.Entry
		spec    client.RestoreSpec
	}{
		"max depth":     {entries: []backup.Entry{{Key: "a", Value: []byte(nested(10_000))}}},
		"duplicate":     {entries: []backup.Entry{{Key: "a", Value: []byte(`{"n":1,"n":2}`)}}},
		"UTF-8":         {entries: []backup.Entry{{Key: "a", Value: []byte("\"\xff\"")}}},
		"bad key":       {entries: []backup.Entry{{Key: "a b", Value: []byte("1")}}},
		"out of order":  {entries: []backup.Entry{entries[1], entries[0]}},
		"a line has at": {entries: []backup.Entry{heavy}},
		"no version":    {spec: client.RestoreSpec{HighestVersion: admin.MaxVersion + 1}},
		"m.star":        {spec: module("def (")},
		"its setup has": {spec: module(strings.Repeat("<", jsonl.MaxBatch/6))},
	} {
		dir := t.TempDir()
		w := newWriter(t.Context(), folder(dir), &Manifest{RestoreSpec: c.spec})
		for i := range c.entries {
			_ = w.add(&c.entries[i]) // finish has the error too
			w.closeFile()
		}
		if _, err := w.finish(nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %.200v", want, err)
		}
		if _, err := os.Stat(filepath.Join(dir, sumsName)); err == nil {
			t.Errorf("%s: the backup looks finished", want)
		}
	}
}

func TestAnImportLeavesRoomForTheBackupsOfItsCluster(t *testing.T) {
	var regions []byte
	for n := range admin.MaxInherited {
		regions = fmt.Appendf(regions, `{"key":"a@r%d","value":1}`+"\n", n)
	}
	for _, text := range [][]byte{regions, fmt.Appendf(nil, `{"key":"a","value":1,"version":%d}`, admin.MaxVersion)} {
		path := filepath.Join(t.TempDir(), "import.jsonl")
		must(t, os.WriteFile(path, text, 0o600))
		if _, err := Verify(t.Context(), path, nil); err == nil || !strings.Contains(err.Error(), "an import may") {
			t.Errorf("%.60s: %v", text, err)
		}
	}
}

func TestAnImportIsRefusedForAnyBadLine(t *testing.T) {
	const id = `"id":"00000000-0007-7001-8000-000000000000"`
	for line, want := range map[string]string{
		`{"key":"a","value":2}`:                   "twice",
		`{"key":"b c","value":1}`:                 "bad key",
		`{"key":"b"}`:                             "needs a value",
		`{"key":"b","value":null}`:                "needs a value",
		`{"key":"b","valeu":1}`:                   "valeu",
		`{"key":"b","value":`:                     "EOF",
		`{"key":"~b","value":1}`:                  "only Fletch",
		`{"key":"b","follow_ups":[{` + id + `}]}`: "either an endpoint",
		`{"key":"b","value":"` + strings.Repeat("x", object.MaxValueBytes) + `"}`:                                          "at most",
		`{"key":"b","follow_ups":[{` + id + `,"procedure":"a.b","allowance":1}]}`:                                          "1 to 16 keys",
		`{"key":"b","follow_ups":[{` + id + `,"endpoint":"e"},{` + id + `,"endpoint":"e"}]}`:                               "twice",
		`{"key":"b","value":` + nested(201) + `}`:                                                                          "nested",
		`{"key":"b","follow_ups":[{` + id + `,"endpoint":"e","value":` + nested(201) + `}]}`:                               "nested",
		`{"key":"b","follow_ups":[{` + id + `,"procedure":"a.b","allowance":1,"write":["b"],"args":` + nested(201) + `}]}`: "nested",
	} {
		path := filepath.Join(t.TempDir(), "import.jsonl")
		must(t, os.WriteFile(path, []byte(`{"key":"a","value":1}`+"\n\n"+line+"\n"), 0o600))
		if _, err := Verify(t.Context(), path, nil); err == nil || !strings.Contains(err.Error(), "line 3") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s: %v", line, err)
		}
	}
}

func TestNothingIsReadThatHasChangedSinceItWasVerified(t *testing.T) {
	var text []byte
	for n := 0; len(text) < 2*blockBytes; n++ {
		text = fmt.Appendf(text, `{"key":"k%d","value":"good"}`+"\n", n)
	}
	path := filepath.Join(t.TempDir(), "import.jsonl")
	must(t, os.WriteFile(path, text, 0o600))
	source, err := Verify(t.Context(), path, nil)
	must(t, err)
	must(t, os.WriteFile(path, append(text[:blockBytes], bytes.ReplaceAll(text[blockBytes:], []byte("good"), []byte("evil"))...), 0o600))
	err = source.eachLine(t.Context(), func(line []byte) error {
		if !bytes.HasSuffix(line, []byte(`"good"}`)) {
			t.Fatalf("it yields %s", line)
		}
		return nil
	})
	if err == nil {
		t.Error("the change is no error")
	}
}

func TestABackupWhoseFilesHaveLeftTheirPlaceFails(t *testing.T) {
	for name, disturb := range map[string]func(dir string) error{
		"a file is deleted":      func(dir string) error { return os.Remove(filepath.Join(dir, objectsName(0))) },
		"the folder is replaced": func(dir string) error { return errors.Join(os.Rename(dir, dir+".1"), os.Mkdir(dir, 0o700)) },
	} {
		dir := filepath.Join(t.TempDir(), "monday")
		must(t, folder(dir).Prepare(t.Context()))
		w := newWriter(t.Context(), folder(dir), &Manifest{})
		must(t, w.add(&entries[0]))
		w.closeFile()
		must(t, errors.Join(w.storing.Wait(), disturb(dir)))
		if _, err := w.finish(nil); err == nil || !strings.Contains(err.Error(), objectsName(0)) {
			t.Errorf("if %s, it ends with %v", name, err)
		}
	}
}

func TestABackupIsWhereTheSystemFindsItsPath(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, errors.Join(os.MkdirAll("volume/last", 0o700), os.Symlink("volume/last", "link"), os.Mkdir("monday", 0o700)))
	dest := folder("link/../monday")
	must(t, dest.Prepare(t.Context()))
	_, err := newWriter(t.Context(), dest, &Manifest{}).finish(nil)
	must(t, err)
	for _, name := range []string{"volume/monday", string(dest)} {
		_, err = Verify(t.Context(), name, nil)
		must(t, err)
	}
}
