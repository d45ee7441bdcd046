package figures

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"text/template"
)

// The template has the prose, and the reports have the figures.
const (
	TemplatePath = "docs/performance.tmpl"
	ReportsPath  = "reports"
	PagePath     = "docs/performance.md"
	PlotsPath    = "docs/plots"
)

// page is what the template sees.
type page struct {
	*Folder
	files map[string][]byte // all that has been made
	// called has the trials that the template has words for, in its order.
	called []string
	words  map[string]string
}

// Make returns the page and its plots, by their paths in the repository.
func Make(repository fs.FS) (map[string][]byte, error) {
	folder, err := ReadFolder(repository, ReportsPath)
	if err != nil {
		return nil, err
	}
	prose, err := template.ParseFS(repository, TemplatePath)
	if err != nil {
		return nil, err
	}
	p := &page{Folder: folder, files: map[string][]byte{}, words: map[string]string{}}
	var text bytes.Buffer
	err = prose.Execute(&text, p)
	p.files[PagePath] = tidy(text.Bytes())
	return p.files, err
}

func tidy(text []byte) []byte {
	return append(bytes.TrimSpace(regexp.MustCompile(`\n{3,}`).ReplaceAll(text, []byte("\n\n"))), '\n')
}

// Call gives a trial its words, and its place in the table. It prints nothing.
func (p *page) Call(name, words string) string {
	p.called = append(p.called, name)
	p.words[name] = words
	return ""
}

func (p *page) title(name string) string { return cmp.Or(p.words[name], name) }

// Trial is nil if no run has that name.
func (p *page) Trial(name string) *trial {
	runs := slices.DeleteFunc(slices.Clone(p.Runs), func(r Run) bool { return r.trial() != name })
	if len(runs) == 0 {
		return nil
	}
	return &trial{name, runs}
}

// Trials is a table that has every run, whether or not the template knows its name.
func (p *page) Trials() string {
	names := slices.Clone(p.called)
	for _, r := range p.Runs {
		names = append(names, r.trial())
	}
	var rows [][]string
	for _, name := range distinct(names) {
		if t := p.Trial(name); t != nil {
			rows = append(rows, append([]string{p.title(name)}, t.cells()...))
		}
	}
	return table([]string{"What is played", "p99 in its worst phase, ms", "In its last", "Never answered", "Stolen, %", "Goals", "Runs"}, rows)
}

// Plot draws the worst run of a trial, second by second.
func (p *page) Plot(name string) string {
	t := p.Trial(name)
	if t == nil {
		return ""
	}
	r, played := t.worstRun()
	if !played {
		return ""
	}
	drawn := r.timeline()
	if len(drawn.series) == 0 {
		return ""
	}
	drawn.title = p.title(name) + ": the slowest 1% in each second"
	drawn.source = r.Name + ", commit " + commit(r.Run.Commit)
	p.files[path.Join(PlotsPath, name+".svg")] = drawn.svg()
	return fmt.Sprintf("![%s](%s/%s.svg)", drawn.title, path.Base(PlotsPath), name)
}

// Others links to the files that no table shows.
func (p *page) Others() string {
	var links []string
	for _, t := range p.Texts {
		links = append(links, t.link(t.Name))
	}
	return strings.Join(links, ", ")
}
