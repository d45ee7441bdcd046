package allow

import (
	"errors"
	"fmt"
	"strings"

	"github.com/halden-market/fletch/internal/core/object"
)

// Pattern describes keys. Each of its segments, and its region, is one of these:
//
//	cart    that text
//	*       anything
//	{sub}   that claim of the user's token, as object.Segment writes it
//	{e}     a variable, whose name is one letter: anything, but the same throughout a call
//	**      as the last segment, one or more segments
//
// A pattern that ends in * or ** fits keys of any region, or of none.
//
// A claim is only ever compared with one whole segment, and is never read as a pattern. So no
// character in it can make a pattern fit more keys.
type Pattern struct {
	source   string
	segments []part
	deep     bool // the last segment was **
	region   part // a literal that is empty stands for no region
}

type part struct {
	kind partKind
	text string // the literal, or the name
}

type partKind uint8

const (
	literal partKind = iota
	claim
	variable
	anything
)

// ParsePattern checks a pattern that came from a module.
func ParsePattern(source string) (Pattern, error) {
	p, err := parsePattern(source)
	if err != nil {
		return Pattern{}, fmt.Errorf("pattern %.80q: %w", source, err)
	}
	return p, nil
}

func parsePattern(source string) (p Pattern, err error) {
	if len(source) > object.MaxKeyBytes {
		return p, fmt.Errorf("it has more than %d bytes", object.MaxKeyBytes)
	}
	p.source = source
	name, region, hasRegion := strings.Cut(source, "@")
	if !hasRegion && strings.HasSuffix(name, "*") {
		p.region = part{kind: anything}
	} else if hasRegion {
		if p.region, err = parsePart(region); err != nil {
			return p, err
		}
	}
	segments := splitSegments(name)
	if last := len(segments) - 1; segments[last] == "**" {
		segments[last] = "*"
		p.deep = true
	}
	for _, segment := range segments {
		parsed, err := parsePart(segment)
		if err != nil {
			return p, err
		}
		p.segments = append(p.segments, parsed)
	}
	return p, nil
}

// splitSegments leaves alone the slashes within braces, since some issuers name their claims by URLs.
func splitSegments(name string) (segments []string) {
	start, inBraces := 0, false
	for i, c := range []byte(name) {
		inBraces = c == '{' || inBraces && c != '}'
		if c == '/' && !inBraces {
			segments = append(segments, name[start:i])
			start = i + 1
		}
	}
	return append(segments, name[start:])
}

var errPart = errors.New("each part between slashes, and the region, is plain text, *, or one {name}; only the last before the region may be **")

func parsePart(text string) (part, error) {
	if text == "*" {
		return part{kind: anything}, nil
	}
	if len(text) > 2 && text[0] == '{' && text[len(text)-1] == '}' {
		switch name := text[1 : len(text)-1]; {
		case strings.ContainsAny(name, "{}* "):
			return part{}, errPart
		case len(name) > 1:
			return part{claim, name}, nil
		case name < "a" || name > "z":
			return part{}, fmt.Errorf("a variable is one of the letters a to z, unlike {%s}", name)
		default:
			return part{variable, name}, nil
		}
	}
	if _, err := object.ParseKey(text); err != nil || strings.ContainsAny(text, "@/") {
		return part{}, errPart
	}
	return part{literal, text}, nil
}

func (p *Pattern) String() string { return p.source }

// leavesChoice reports whether more than one key fits the pattern for one token.
func (p *Pattern) leavesChoice() bool {
	for _, segment := range p.segments {
		if segment.kind >= variable {
			return true
		}
	}
	return p.region.kind >= variable
}

// match is one attempt to fit a user's keys to patterns.
type match struct {
	user   *object.User
	bound  uint32 // a bit for each variable that has a value
	values ['z' - 'a' + 1]string
}

func (m *match) fits(p *Pattern, key object.Key) bool {
	rest, region, _ := strings.Cut(string(key), "@")
	more := true
	for _, wanted := range p.segments {
		if !more {
			return false
		}
		var segment string
		segment, rest, more = strings.Cut(rest, "/")
		if segment == "" || !m.fitsPart(wanted, segment) {
			return false
		}
	}
	return (p.deep || !more) && m.fitsPart(p.region, region)
}

func (m *match) fitsPart(wanted part, text string) bool {
	switch wanted.kind {
	case literal:
		return text == wanted.text
	case claim:
		value := m.user.Claim(wanted.text)
		if wanted.text != "sub" { // which is a segment already
			value = object.Segment(value)
		}
		return value != "" && text == value
	case variable:
		i := wanted.text[0] - 'a'
		if m.bound&(1<<i) == 0 {
			m.bound |= 1 << i
			m.values[i] = text
		}
		return m.values[i] == text
	}
	return true
}
