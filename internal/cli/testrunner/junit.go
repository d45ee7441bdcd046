package testrunner

import (
	"encoding/xml"
	"fmt"
	"io"
	"strings"
)

type junitCounts struct {
	Tests    int    `xml:"tests,attr"`
	Failures int    `xml:"failures,attr"`
	Errors   int    `xml:"errors,attr"`
	Skipped  int    `xml:"skipped,attr"`
	Time     string `xml:"time,attr"`
}

type junitSuite struct {
	Name string `xml:"name,attr"`
	junitCounts
	Cases []junitCase `xml:"testcase"`
}

type junitCase struct {
	Name    string     `xml:"name,attr"`
	Class   string     `xml:"classname,attr"`
	File    string     `xml:"file,attr"`
	Time    string     `xml:"time,attr"`
	Failure *junitNote `xml:"failure"`
	Error   *junitNote `xml:"error"`
	Skipped *junitNote `xml:"skipped"`
	Printed string     `xml:"system-out,omitempty"`
}

type junitNote struct {
	Message string `xml:"message,attr"`
	Details string `xml:",chardata"`
}

// WriteJUnit writes the XML that CI services read, with a suite for each file.
func (r *Report) WriteJUnit(w io.Writer) error {
	document := struct {
		XMLName xml.Name `xml:"testsuites"`
		junitCounts
		Suites []junitSuite `xml:"testsuite"`
	}{junitCounts: countForJUnit(r.Tests)}
	for rest := r.Tests; len(rest) > 0; {
		suite := junitSuite{Name: rest[0].File}
		for len(suite.Cases) < len(rest) && rest[len(suite.Cases)].File == suite.Name {
			suite.Cases = append(suite.Cases, rest[len(suite.Cases)].forJUnit())
		}
		suite.junitCounts = countForJUnit(rest[:len(suite.Cases)])
		document.Suites = append(document.Suites, suite)
		rest = rest[len(suite.Cases):]
	}
	text, err := xml.MarshalIndent(document, "", "  ")
	if err == nil {
		_, err = fmt.Fprintf(w, "%s%s\n", xml.Header, text)
	}
	return err
}

func countForJUnit(results []Result) junitCounts {
	count, seconds := map[Status]int{}, 0.0
	for i := range results {
		count[results[i].Status]++
		seconds += results[i].Seconds
	}
	return junitCounts{len(results), count[Failed], count[Broken], count[Skipped], fmt.Sprintf("%.4f", seconds)}
}

func (r *Result) forJUnit() junitCase {
	c := junitCase{
		Name: r.Test, Class: strings.TrimSuffix(r.File, ".star"), File: r.File,
		Time: fmt.Sprintf("%.4f", r.Seconds), Printed: PrintedText(r.Printed),
	}
	note := &junitNote{Message: inert(r.Message), Details: inert(r.details())}
	switch r.Status {
	case Failed:
		note.Details += "replay: " + r.Replay + "\n"
		c.Failure = note
	case Broken:
		c.Name = "load"
		c.Error = note
	case Skipped:
		c.Skipped = note
	}
	return c
}
