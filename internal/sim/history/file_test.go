package history

import (
	"bytes"
	"path/filepath"
	"strconv"
	"testing"
)

func TestFilesMergeIntoTheSameHistory(t *testing.T) {
	history := generate(1, shape{ops: 10_000, keys: 1000, overlap: 10, deletes: 5})
	var paths []string
	for part := range 2 {
		paths = append(paths, filepath.Join(t.TempDir(), strconv.Itoa(part)))
		w, err := Create(paths[part])
		if err != nil {
			t.Fatal(err)
		}
		for i := part; i < len(history); i += 2 {
			w.Write(&history[i])
		}
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
	}
	loaded, err := Load(paths...)
	if err != nil {
		t.Fatal(err)
	}
	if report := Check(loaded, testOptions); len(loaded) != len(history) || !report.OK() {
		t.Errorf("loaded %d of %d records, with %v", len(loaded), len(history), report.Violations)
	}
}

func TestCutOrDamagedFileIsAnError(t *testing.T) {
	var file bytes.Buffer
	w := NewWriter(&file)
	for _, r := range generate(1, shape{ops: 5, keys: 2}) {
		w.Write(&r)
		if err := w.stream.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	whole := file.Bytes()
	for size := range len(whole) + 1 {
		if err := Scan(bytes.NewReader(whole[:size]), func(Record) {}); (err == nil) != (size == len(whole)) {
			t.Fatalf("with %d of %d bytes, the error is %v", size, len(whole), err)
		}
	}
	whole[len(whole)/2] ^= 1
	if Scan(bytes.NewReader(whole), func(Record) {}) == nil {
		t.Error("a flipped bit went unnoticed")
	}
}
