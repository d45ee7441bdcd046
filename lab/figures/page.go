package figures

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"text/template"
)

// The template has the prose. The page and all in the plots' folder are made.
const (
	TemplatePath = "docs/performance.tmpl"
	PagePath     = "docs/performance.md"
	PlotsPath    = "docs/plots"
)

// page is what the template sees.
type page struct {
	folders map[string]*Folder
	shown   map[string]bool
	files   map[string][]byte
}

// Make returns the page and its plots, by their paths in the repository.
func Make(repository fs.FS) (map[string][]byte, error) {
	folders, err := readFolders(repository)
	if err != nil {
		return nil, err
	}
	p := &page{folders: folders, shown: map[string]bool{}, files: map[string][]byte{}}
	prose, err := template.New(path.Base(TemplatePath)).ParseFS(repository, TemplatePath)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	if err := prose.Execute(&text, p); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		if !p.shown[name] {
			text.WriteString("\n## More: " + path.Join("reports", name) + "\n" + p.Show(name))
		}
	}
	p.files[PagePath] = append(bytes.TrimSpace(regexp.MustCompile(`\n{3,}`).ReplaceAll(text.Bytes(), []byte("\n\n"))), '\n')
	return p.files, nil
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
	cost := runs.bySize("CPU µs an operation", func(r Run) float64 { return float64(r.Last().CPUUsPerOp) })
	wait := runs.bySize("p99 of regional_checkout, in floors", func(r Run) float64 {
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
	p.files[path.Join(PlotsPath, file)] = plot.svg()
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

// timeline plots the checkouts that the workload is about, second by second.
func (rs Runs) timeline() plot {
	class := "regional_checkout"
	if slices.Contains(rs.classes(), "sale_checkout") {
		class = "sale_checkout"
	}
	p := plot{title: "p99 of " + class + " in each second, ms", x: axis{label: "seconds"}, y: axis{log: true}, dense: true}
	for _, r := range rs {
		start := 0.0
		for i := 0; r.counts() && i < len(r.Phases); i++ {
			for second, wait := range r.Phases[i].Timeline.P99Ms[class] {
				if wait > 0 {
					p.add(path.Base(r.Name), point{start + float64(second), min(float64(wait), endlessMs)})
				}
			}
			start += r.Phases[i].Seconds
		}
	}
	return p
}
