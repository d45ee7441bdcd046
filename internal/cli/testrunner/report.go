package testrunner

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

// Report sums up the results of a run.
type Report struct {
	Passed  int      `json:"passed"`
	Failed  int      `json:"failed"` // broken files included
	Skipped int      `json:"skipped"`
	Seconds float64  `json:"seconds"`
	Tests   []Result `json:"tests"`
}

// Add counts a result.
func (r *Report) Add(result Result) {
	r.Tests = append(r.Tests, result)
	switch {
	case result.Bad():
		r.Failed++
	case result.Status == Skipped:
		r.Skipped++
	default:
		r.Passed++
	}
}

// Summary is one line.
func (r *Report) Summary() string {
	return fmt.Sprintf("%d passed, %d failed, %d skipped in %s", r.Passed, r.Failed, r.Skipped, duration(r.Seconds))
}

func duration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(100 * time.Microsecond)
}

// Text tells all of a result, for a terminal.
func (r *Result) Text() string {
	var text strings.Builder
	label := map[Status]string{Passed: "ok  ", Skipped: "skip", Failed: "FAIL", Broken: "FAIL"}[r.Status]
	switch r.Status {
	case Broken:
		fmt.Fprintf(&text, "%s %s cannot be loaded\n", label, r.File)
	case Skipped:
		fmt.Fprintf(&text, "%s %s %s: %s\n", label, r.File, r.Test, r.Message)
	case Failed:
		fmt.Fprintf(&text, "%s %s %s (seed %d)\n", label, r.File, r.Test, r.Seed)
	default:
		fmt.Fprintf(&text, "%s %s %s (%s, %s)\n", label, r.File, r.Test, seeds(r.Runs), duration(r.Seconds))
	}
	text.WriteString(indent(r.details() + section("printed", PrintedText(r.Printed))))
	if r.Replay != "" {
		text.WriteString(indent("replay: " + r.Replay + "\n"))
	}
	return inert(text.String())
}

func seeds(runs int) string {
	if runs == 1 {
		return "1 seed"
	}
	return fmt.Sprint(runs, " seeds")
}

// details say where and why a test has failed.
func (r *Result) details() string {
	if !r.Bad() {
		return ""
	}
	text := StackText(r.Stack) + r.Message + "\n"
	if r.Hint != "" {
		text += "hint: " + r.Hint + "\n"
	}
	if len(r.Calls) > 0 {
		text += section("latest calls", strings.Join(r.Calls, "\n")+"\n")
	}
	return text
}

// StackText has a line for each frame, and below it the source, if its file can be read.
func StackText(stack []procedure.Frame) string {
	var text strings.Builder
	for _, frame := range stack {
		fmt.Fprintf(&text, "%s:%d: in %s\n", frame.File, frame.Line, frame.Function)
		if source, err := plaintext.ReadFile(frame.File); err == nil {
			text.WriteString(indent(cut(lineOf(string(source), frame.Line)) + "\n"))
		}
	}
	return inert(text.String())
}

// PrintedText puts its file and line before each text.
func PrintedText(lines []procedure.Line) string {
	var text strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&text, "%s:%d: %s\n", line.File, line.Line, line.Text)
	}
	return inert(text.String())
}

func section(title, body string) string {
	if body == "" {
		return ""
	}
	return title + ":\n" + indent(body)
}

func indent(text string) string {
	var indented strings.Builder
	for line := range strings.Lines(text) {
		indented.WriteString("    " + line)
	}
	return indented.String()
}

// inert spells out the characters that a terminal would obey.
func inert(text string) string {
	var safe strings.Builder
	for _, r := range text {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			fmt.Fprintf(&safe, `\x%02x`, r)
		} else {
			safe.WriteRune(r)
		}
	}
	return safe.String()
}
