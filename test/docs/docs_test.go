// Package docs holds the documents to the code that they describe.
package docs

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

// files reads every file whose name has a suffix.
func files(t *testing.T, suffix string) map[string]string {
	texts := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case name == "bin" || name == "out": // other stages of CI write there meanwhile
			return fs.SkipDir
		case entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == "dist" || name != "." && entry.Name()[0] == '.'):
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			text, err := fs.ReadFile(repository, name)
			texts[name] = string(text)
			return err
		}
		return nil
	})
	if err != nil || len(texts) == 0 {
		t.Fatalf("no files end in %s: %v", suffix, err)
	}
	return texts
}

func finds(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func TestLinksLeadToFiles(t *testing.T) {
	for name, text := range files(t, ".md") {
		for _, link := range finds(`\]\(([\w./-]+)(?:#[\w-]+)?\)`, text) {
			if _, err := fs.Stat(repository, path.Join(path.Dir(name), link)); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

// anchors are those that GitHub makes of a page's headings.
func anchors(page string) (all []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range finds(`(?m)^#+ (.*)`, page) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return all
}

func TestLinksLeadToHeadings(t *testing.T) {
	pages := files(t, ".md")
	for name, text := range pages {
		for _, link := range finds(`\]\(((?:[\w./-]+\.md)?#[\w-]+)\)`, text) {
			file, anchor, _ := strings.Cut(link, "#")
			target := path.Join(path.Dir(name), cmp.Or(file, path.Base(name)))
			if !slices.Contains(anchors(pages[target]), anchor) {
				t.Errorf("%s links to %s, which has no such heading", name, link)
			}
		}
	}
}

func TestTheTestsBehindTheGuaranteesExist(t *testing.T) {
	exists := map[string]bool{}
	for _, text := range files(t, "_test.go") {
		for _, test := range finds(`(?m)^func (Test\w+)`, text) {
			exists[test] = true
		}
	}
	for name, text := range files(t, "PROMISES.md") {
		for _, test := range finds("`(Test\\w+)`", text) {
			if !exists[test] {
				t.Errorf("%s names %s, which does not exist", name, test)
			}
		}
	}
}

func TestEveryAlertHasItsAdvice(t *testing.T) {
	alerts := finds(`alert: (\w+)`, files(t, "alerts.yml")["deploy/alerts.yml"])
	advised := finds(`(?m)^### (Fletch\w+)`, files(t, "alerts.md")["docs/alerts.md"])
	if len(alerts) == 0 || strings.Join(alerts, " ") != strings.Join(advised, " ") {
		t.Errorf("the alerts are\n%v\nand the operator's guide has\n%v", alerts, advised)
	}
}

func TestEveryOpenBugHasAMarkedTestAndIsAKnownIssue(t *testing.T) {
	marked := map[string]bool{}
	for _, text := range files(t, "_test.go") {
		for _, bug := range finds(`knownbug\.(?:Fails|MayFail)\(t, (\d+),`, text) {
			marked[bug] = true
		}
	}
	_, issues, _ := strings.Cut(files(t, "README.md")["README.md"], "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	for name, text := range files(t, ".md") {
		for _, bug := range finds(`^journal/bugs/bug-0*(\d+)-`, name) {
			open, listed := strings.Contains(text, "State: open"), strings.Contains(issues, "("+name+")")
			if marked[bug] != open || listed != open {
				t.Errorf("%s is open: %t; has a marked test: %t; is a known issue: %t", name, open, marked[bug], listed)
			}
			delete(marked, bug)
		}
	}
	for bug := range marked {
		t.Errorf("a test is marked with bug %s, which is not in the journal", bug)
	}
}
