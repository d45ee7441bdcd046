package runner

import "regexp"

var (
	declarations = regexp.MustCompile(`(?m)^(allow_call|allow_read|priority)\(.*$`)
	procedures   = regexp.MustCompile(`(?m)^(def [a-z]\w*\(objects, args, ctx)\)`)
)

// forBaseline fits the plain shop to the baseline of journal/runs/baseline.md, which knows no
// declarations and passes no ctx. The check still replays the shop as it is.
func forBaseline(source string) string {
	return procedures.ReplaceAllString(declarations.ReplaceAllString(source, ""), "$1 = None)")
}
