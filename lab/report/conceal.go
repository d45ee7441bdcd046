package report

import (
	"regexp"
	"strings"
)

var (
	addresses = regexp.MustCompile(`\b\d{1,3}(\.\d{1,3}){3}\b|\[[0-9a-f]*:[0-9a-f]*:[0-9a-f:]*\]`)
	folders   = regexp.MustCompile(`/\S*/(fletch-lab-\d{8}-)`)
)

// Conceal takes the machines' names, addresses and folders out of the errors that
// the report quotes, so that it can be published as it is.
func (r *Report) Conceal(hosts []string) {
	patterns := []string{addresses.String()}
	for _, host := range hosts {
		patterns = append(patterns, `\b`+regexp.QuoteMeta(host)+`\b`)
	}
	machines := regexp.MustCompile(strings.Join(patterns, "|"))
	conceal := func(text *string) {
		*text = machines.ReplaceAllString(folders.ReplaceAllString(*text, "$1"), "HOST")
	}
	for i := range r.Violations {
		conceal(&r.Violations[i])
	}
	for i := range r.Warnings {
		conceal(&r.Warnings[i])
	}
	for i := range r.Failures {
		conceal(&r.Failures[i].Example)
	}
}
