package figures

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"text/template"
)

// The templates have the prose. Both pages are made, with their plots beside them. The appendix is too large to commit.
const (
	TemplatePath         = "docs/performance.tmpl"
	PagePath             = "docs/performance.md"
	AppendixTemplatePath = "lab/figures/all-reports.tmpl"
	AppendixPath         = "out/all-reports.md"
	PlotsPath            = "docs/plots"
)

// page is what a template sees.
type page struct {
	path    string
	folders map[string]*Folder
	// files has all that has been made, and is shared by the pages.
	files map[string][]byte
	// shown has the folders that this page has in full, and quoted the trials that it has figures of.
	shown  map[string]bool
	quoted []*trial
}

// Make returns the pages and their plots, by their paths in the repository.
func Make(repository fs.FS) (map[string][]byte, error) {
	folders, err := readFolders(repository)
	if err != nil {
		return nil, err
	}
	prose, err := template.ParseFS(repository, TemplatePath, AppendixTemplatePath)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	at := func(path string) *page {
		return &page{path: path, folders: folders, files: files, shown: map[string]bool{}}
	}
	return files, errors.Join(at(PagePath).makeSummary(prose), at(AppendixPath).makeAppendix(prose))
}

func (p *page) makeSummary(prose *template.Template) error {
	var text bytes.Buffer
	err := prose.ExecuteTemplate(&text, path.Base(TemplatePath), p)
	p.files[p.path] = tidy(text.Bytes())
	return err
}

func (p *page) makeAppendix(prose *template.Template) error {
	var text bytes.Buffer
	err := prose.ExecuteTemplate(&text, path.Base(AppendixTemplatePath), p)
	for _, name := range slices.Sorted(maps.Keys(p.folders)) {
		if !p.shown[name] {
			text.WriteString("\n## More: " + path.Join("reports", name) + "\n" + p.Show(name))
		}
	}
	p.files[p.path] = tidy(text.Bytes())
	return err
}

func tidy(text []byte) []byte {
	return append(bytes.TrimSpace(regexp.MustCompile(`\n{3,}`).ReplaceAll(text, []byte("\n\n"))), '\n')
}

// fromPage turns a path in the repository into a link's target.
func (p *page) fromPage(name string) string {
	return strings.Repeat("../", strings.Count(p.path, "/")) + name
}

// Run finds a run by its name, such as "machines/peak-400", so that the prose can quote it.
func (p *page) Run(name string) (Run, error) {
	for _, r := range p.folder(path.Dir(name)).Runs {
		if r.Name == name && r.counts() {
			return r, nil
		}
	}
	return Run{}, fmt.Errorf("no run named %s has passed", name)
}

func (p *page) folder(name string) *Folder {
	if f := p.folders[name]; f != nil {
		return f
	}
	return &Folder{}
}

// Newest is the name of the folder with the newest run.
func (p *page) Newest() string { return p.newestFirst()[0] }

// Show is everything in a folder.
func (p *page) Show(name string) string {
	f := p.folders[name]
	p.shown[name] = true
	if f == nil {
		return "No reports yet.\n"
	}
	parts := []string{quote(f.Readme, path.Join("reports", name))}
	for _, workload := range f.Runs.Workloads() {
		runs := f.Runs.Of(workload)
		parts = append(parts, "### "+workload, runs.waits(), runs.costs(), runs.faults(), p.draw(name+"-"+workload, runs.timeline()))
	}
	if len(f.Runs) > 0 {
		parts = append(parts, "### What each run was", f.Runs.provenance())
	}
	for _, c := range f.Comparisons {
		parts = append(parts, "### "+c.Link(), c.describe())
	}
	for _, a := range f.Attacks {
		parts = append(parts, "### "+a.Link(), a.table())
	}
	parts = append(parts, idleTable(f.Idles))
	for _, t := range f.Texts {
		parts = append(parts, "### "+t.Link(), "```\n"+t.Text+"\n```")
	}
	return "\n" + strings.Join(parts, "\n\n") + "\n"
}

var (
	title        = regexp.MustCompile(`^# .*\n`)
	heading      = regexp.MustCompile(`(?m)^##`)
	relativeLink = regexp.MustCompile(`\]\(([\w./-]+)`)
)

// quote fits a folder's README into the page.
func quote(readme, folder string) string {
	readme = heading.ReplaceAllString(title.ReplaceAllString(readme, ""), "###")
	return relativeLink.ReplaceAllStringFunc(readme, func(link string) string {
		if strings.HasPrefix(link, "](http") {
			return link
		}
		return "](" + path.Join("..", folder, link[2:])
	})
}

// Scaling plots the costs and the waits of a folder's runs of a workload against the number of proxies.
func (p *page) Scaling(folder, workload string) string {
	runs := p.folder(folder).Runs.Of(workload)
	cost := runs.bySize("CPU for each operation, µs", func(r Run) float64 { return float64(r.Last().CPUUsPerOp) })
	wait := runs.bySize("Checkouts in the event's region: the slowest 1%, in floors", func(r Run) float64 {
		return float64(r.Last().Classes["regional_checkout"].P99Floors)
	})
	return p.draw(folder+"-cpu-by-size", cost) + "\n" + p.draw(folder+"-wait-by-size", wait)
}

// draw saves a plot, unless it is empty, and returns what shows it.
func (p *page) draw(name string, plot plot) string {
	if len(plot.series) == 0 {
		return ""
	}
	file := strings.ReplaceAll(strings.TrimPrefix(name, ".-"), "/", "-") + ".svg"
	p.files[path.Join(path.Dir(p.path), path.Base(PlotsPath), file)] = plot.svg()
	return fmt.Sprintf("![%s](%s/%s)", plot.title, path.Base(PlotsPath), file)
}

// bySize leaves out the variants that were run at only one size.
func (rs Runs) bySize(title string, figure func(Run) float64) plot {
	p := plot{title: title, x: axis{label: "proxies", log: true, ticks: []float64{40, 100, 400, 1000}}}
	for _, r := range rs {
		atOtherSize := func(other Run) bool { return other.variant() == r.variant() && other.Size() != r.Size() }
		if r.counts() && (r.variant() == "" || slices.ContainsFunc(rs, atOtherSize)) {
			p.add(strings.TrimSpace(r.workload()+" "+r.variant()), point{float64(r.Size()), figure(r)})
		}
	}
	return p
}
