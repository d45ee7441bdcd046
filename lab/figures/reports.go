// Package figures makes docs/performance.md from the series in reports/. It promises that every file
// there shows on the page, however bad its figures; that each figure shows the worst of its runs; and
// that the same files always give the same bytes.
package figures

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/capacity"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/summary"
)

// File is one file under reports/.
type File struct {
	Path string
	// Name is its own, without folders or extensions.
	Name string
}

// link leads to the file from docs/.
func (f File) link(text string) string { return fmt.Sprintf("[%s](../%s)", text, f.Path) }

// Run is a report of `fletch-lab run` or `node`.
type Run struct {
	File
	*report.Report
}

// Size counts the run's proxies.
func (r Run) Size() int { return r.Run.Regions * r.Run.Proxies }

// counts reports whether the run has figures. One with a wrong answer has no speed.
func (r Run) counts() bool { return r.OK && len(r.Phases) > 0 }

// runName is WORKLOAD-PROXIES[-VARIANT][-N].
var runName = regexp.MustCompile(`^([a-z-]+)-\d+(?:-(\D.*?))??(?:-(\d+))?$`)

// trial is the name that the run shares with its repeats.
func (r Run) trial() string { return strings.TrimSuffix(r.Name, "-"+r.repetition()) }

func (r Run) variant() string {
	if parts := runName.FindStringSubmatch(r.Name); parts != nil {
		return parts[2]
	}
	return ""
}

// repetition is the N of the run's name, if it has one.
func (r Run) repetition() string {
	if parts := runName.FindStringSubmatch(r.Name); parts != nil {
		return parts[3]
	}
	return ""
}

// Comparison is a report of `fletch-lab compare`.
type Comparison struct {
	File
	*baselines.Comparison
}

// Capacity is a report of `fletch-lab capacity`.
type Capacity struct {
	File
	*capacity.Result
}

// Summary is a row of `fletch-lab summarize`, and the file that has it.
type Summary struct {
	summary.Row
	file File
}

func summariesIn(file File, rows []summary.Row) (all []Summary) {
	for _, row := range rows {
		all = append(all, Summary{row, file})
	}
	return all
}

// Text is any other file.
type Text struct {
	File
	Text string
}

// Folder is the reports of a folder and its subfolders.
type Folder struct {
	Runs        Runs
	Comparisons []Comparison
	Capacities  []Capacity
	Summaries   []Summary
	Texts       []Text
}

// Runs are sorted by name.
type Runs []Run

// ReadFolder reads all the files under a root.
func ReadFolder(files fs.FS, root string) (*Folder, error) {
	f := &Folder{}
	err := fs.WalkDir(files, root, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), ".") || entry.Name() == "README.md" {
			return err
		}
		if err := f.add(files, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	})
	slices.SortStableFunc(f.Runs, func(a, b Run) int { return strings.Compare(a.Name, b.Name) })
	return f, err
}

func unpack(repository fs.FS, name string) ([]byte, error) {
	data, err := fs.ReadFile(repository, name)
	if err != nil || path.Ext(name) != ".gz" {
		return data, err
	}
	unpacked, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(unpacked)
}

// add tells the kinds of report apart by their fields.
func (f *Folder) add(files fs.FS, name string) error {
	base := strings.TrimSuffix(path.Base(name), ".gz")
	extension := path.Ext(base)
	file := File{name, strings.TrimSuffix(base, extension)}
	if extension != ".json" && extension != ".jsonl" && extension != ".csv" { // such as a log, which may be large
		f.Texts = append(f.Texts, Text{File: file})
		return nil
	}
	data, err := unpack(files, name)
	if err != nil {
		return err
	}
	if rows, err := summary.Read(bytes.NewReader(data)); !errors.Is(err, summary.ErrNoSummary) {
		f.Summaries = append(f.Summaries, summariesIn(file, rows)...)
		return err
	}
	var fields map[string]json.RawMessage
	if extension == ".json" {
		if err := json.Unmarshal(data, &fields); err != nil {
			return err
		}
	}
	switch {
	case fields["phases"] != nil:
		f.Runs = append(f.Runs, Run{File: file})
		return json.Unmarshal(data, &f.Runs[len(f.Runs)-1].Report)
	case fields["systems"] != nil:
		f.Comparisons = append(f.Comparisons, Comparison{File: file})
		return json.Unmarshal(data, &f.Comparisons[len(f.Comparisons)-1].Comparison)
	case fields["saturated"] != nil:
		f.Capacities = append(f.Capacities, Capacity{File: file})
		return json.Unmarshal(data, &f.Capacities[len(f.Capacities)-1].Result)
	default:
		f.Texts = append(f.Texts, Text{file, strings.TrimRight(string(data), "\n")})
	}
	return nil
}
