// Package figures makes docs/performance.md and its appendix from the
// committed reports. It promises that every file among those shows in the appendix, however bad
// its figures; that the others quote the newest runs, and the worst of them; and that the same
// files always give the same bytes.
package figures

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/halden-market/fletch/lab/attack"
	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/idle"
	"github.com/halden-market/fletch/lab/report"
)

// File is one file under reports/.
type File struct {
	Path string
	// Name is its path inside reports/, without extensions.
	Name string
}

// Link leads to the file from docs/.
func (f File) Link() string { return fmt.Sprintf("[%s](../%s)", path.Base(f.Name), f.Path) }

// Run is a report of `fletch-lab run` or `node`.
type Run struct {
	File
	*report.Report
}

// Cite leads to the run from docs/, and names its commit.
func (r Run) Cite() string {
	return fmt.Sprintf("[%s](../%s) at %s", r.Name, r.Path, commit(r.Run.Commit))
}

// Size counts the run's proxies.
func (r Run) Size() int { return r.Run.Regions * r.Run.Proxies }

// Last is the run's last phase.
func (r Run) Last() *report.Phase { return &r.Phases[len(r.Phases)-1] }

// counts reports whether the run has figures. One with a wrong answer has no speed.
func (r Run) counts() bool { return r.OK && len(r.Phases) > 0 }

// runName is WORKLOAD-PROXIES[-VARIANT][-N].
var runName = regexp.MustCompile(`^([a-z-]+)-\d+(?:-(\D.*?))??(?:-(\d+))?$`)

// workload goes by the run's name where it can, which also tells of faults from outside the lab.
func (r Run) workload() string {
	if parts := runName.FindStringSubmatch(path.Base(r.Name)); parts != nil {
		return parts[1]
	}
	return r.Run.Workload
}

func (r Run) variant() string {
	if parts := runName.FindStringSubmatch(path.Base(r.Name)); parts != nil {
		return parts[2]
	}
	return ""
}

// repetition is the N of the run's name, if it has one.
func (r Run) repetition() string {
	if parts := runName.FindStringSubmatch(path.Base(r.Name)); parts != nil {
		return parts[3]
	}
	return ""
}

// Comparison is a report of `fletch-lab compare`.
type Comparison struct {
	File
	*baselines.Comparison
}

// Idle is a report of `fletch-lab idle`.
type Idle struct {
	File
	*idle.Report
}

// Attacks is a report of `fletch-lab attack`.
type Attacks struct {
	File
	*attack.Report
}

// Text is any other file.
type Text struct {
	File
	Text string
}

// Folder is the reports of one folder.
type Folder struct {
	Readme      string
	Runs        Runs
	Comparisons []Comparison
	Idles       []Idle
	Attacks     []Attacks
	Texts       []Text
}

// Runs are sorted by workload, size and name.
type Runs []Run

// readFolders reads all reports, by their folder inside reports/. That itself is ".".
func readFolders(repository fs.FS) (map[string]*Folder, error) {
	folders := map[string]*Folder{}
	err := fs.WalkDir(repository, "reports", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), ".") {
			return err
		}
		inside := strings.TrimSuffix(strings.TrimPrefix(name, "reports/"), ".gz")
		if folders[path.Dir(inside)] == nil {
			folders[path.Dir(inside)] = &Folder{}
		}
		data, err := unpack(repository, name)
		if err == nil {
			err = folders[path.Dir(inside)].add(File{name, strings.TrimSuffix(inside, path.Ext(inside))}, path.Ext(inside), data)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	})
	for _, f := range folders {
		slices.SortFunc(f.Runs, func(a, b Run) int {
			return cmp.Or(cmp.Compare(a.workload(), b.workload()), cmp.Compare(a.Size(), b.Size()), cmp.Compare(a.Name, b.Name))
		})
	}
	return folders, err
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
func (f *Folder) add(file File, extension string, data []byte) error {
	var fields map[string]json.RawMessage
	if extension == ".json" {
		if err := json.Unmarshal(data, &fields); err != nil {
			return err
		}
	}
	switch {
	case path.Base(file.Path) == "README.md":
		f.Readme = string(data)
	case fields["phases"] != nil:
		f.Runs = append(f.Runs, Run{File: file})
		return json.Unmarshal(data, &f.Runs[len(f.Runs)-1].Report)
	case fields["systems"] != nil:
		f.Comparisons = append(f.Comparisons, Comparison{File: file})
		return json.Unmarshal(data, &f.Comparisons[len(f.Comparisons)-1].Comparison)
	case fields["connections"] != nil:
		f.Idles = append(f.Idles, Idle{File: file})
		return json.Unmarshal(data, &f.Idles[len(f.Idles)-1].Report)
	case fields["attacks"] != nil:
		f.Attacks = append(f.Attacks, Attacks{File: file})
		return json.Unmarshal(data, &f.Attacks[len(f.Attacks)-1].Report)
	default:
		f.Texts = append(f.Texts, Text{file, strings.TrimRight(string(data), "\n")})
	}
	return nil
}

// Of picks the runs of one workload.
func (rs Runs) Of(workload string) Runs {
	return slices.DeleteFunc(slices.Clone(rs), func(r Run) bool { return r.workload() != workload })
}

// Workloads lists the runs' workloads, peak first.
func (rs Runs) Workloads() (names []string) {
	for _, r := range rs {
		switch name := r.workload(); {
		case slices.Contains(names, name):
		case name == "peak":
			names = slices.Insert(names, 0, name)
		default:
			names = append(names, name)
		}
	}
	return names
}
