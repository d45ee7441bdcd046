package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/transform"
)

// Spreadsheets differ in their separators, and people put titles above their tables. Neither needs a guess here:
// the header is the first row that has the columns which the key names, and the separator is the one that gives it most columns.

const (
	// headBytes is how far down the header may be.
	headBytes  = 64 << 10
	separators = ",;\t|"
)

// table is a file of CSV whose header has been found.
type table struct {
	*Source
	separator  rune
	headerLine int
	// header has the file's spellings, and columns the user's. Both have "" for one without a name.
	header, columns []string
	keyColumns      []int
}

func (s *Source) readTable(text *bufio.Reader, do func(Row) error) error {
	text = bufio.NewReaderSize(withNewlines(text), headBytes)
	head, err := text.Peek(headBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	t, err := s.findHeader(head)
	if err != nil {
		return err
	}
	for line := 1; line < t.headerLine; line++ { // a title need not be CSV
		if title, _ := text.ReadSlice('\n'); bytes.ContainsFunc(title, isWording) {
			if err := do(skipped(line, fmt.Sprintf("%.40q is above the header in line %d", bytes.TrimSpace(title), t.headerLine))); err != nil {
				return err
			}
		}
	}
	records := newCSV(text, t.separator)
	_, _ = records.Read() // the header, which has been read before
	for {
		row, err := t.next(records)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := do(row); err != nil {
			return err
		}
	}
}

func skipped(line int, why string) Row {
	return Row{Line: line, Skipped: true, Problem: errors.New("skipped, since " + why)}
}

func isWording(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

// next gives the next row that is not empty.
func (t *table) next(records *csv.Reader) (Row, error) {
	lineOf := func(cell int) int {
		line, _ := records.FieldPos(cell)
		return line + t.headerLine - 1
	}
	for {
		cells, err := records.Read()
		if malformed, is := errors.AsType[*csv.ParseError](err); is {
			line := malformed.StartLine + t.headerLine - 1
			if malformed.Line > malformed.StartLine { // it has swallowed other rows, so it cannot be skipped
				return Row{}, fmt.Errorf("line %d: %w", line, malformed.Err)
			}
			return Row{Line: line, Problem: malformed.Err}, nil
		} else if err != nil {
			return Row{}, err
		}
		if i := t.mergedRows(cells); i >= 0 {
			return Row{}, fmt.Errorf("line %d: a quote opens a cell that runs on over what look like other rows: "+
				"if it is part of the text, double it and put quotes around its cell, or else save the file with commas", lineOf(i))
		}
		row := Row{Line: lineOf(0)}
		switch cells = trimmed(cells); {
		case cmp.Or(cells...) == "":
			continue
		case rule.MatchString(strings.Join(cells, "")):
			return skipped(row.Line, "it has only dashes"), nil
		case t.repeatsHeader(cells):
			return skipped(row.Line, "it repeats the header"), nil
		case t.isOtherHeader(cells):
			return Row{}, fmt.Errorf("line %d looks like a header, and has other columns than line %d: remove a title, or import each table by itself. "+
				"If it is a row, rename the key's columns", row.Line, t.headerLine)
		}
		row.Key, row.Value, row.Problem = t.parse(cells)
		return row, nil
	}
}

// rule matches the lines that Markdown and databases' terminals draw.
var rule = regexp.MustCompile(`^[-=_+:|. ]*[-=][-=_+:|. ]*$`)

// mergedRows finds a quoted cell that could as well be rows between two stray quotes, or gives -1. Spreadsheets quote
// their cells whatever the separator, but many programs choose tabs or bars so that they need not.
// The separators of a second row are either in that cell, or make more cells than the header has.
func (t *table) mergedRows(cells []string) int {
	if !strings.ContainsRune("\t|", t.separator) {
		return -1
	}
	return slices.IndexFunc(cells, func(cell string) bool {
		return strings.Contains(cell, "\n") && (strings.ContainsRune(cell, t.separator) || len(cells) > len(t.columns))
	})
}

func newCSV(text io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(text)
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	return r
}

// withNewlines mends a file whose lines end in carriage returns alone, as Excel's "Macintosh" format has them.
func withNewlines(text *bufio.Reader) io.Reader {
	head, _ := text.Peek(headBytes) // a failure comes again to the reader
	if i := bytes.IndexAny(head, "\r\n"); i < 0 || bytes.HasPrefix(bytes.TrimLeft(head[i:], "\r"), []byte("\n")) {
		return text
	}
	return transform.NewReader(text, returnsToNewlines{})
}

type returnsToNewlines struct{ transform.NopResetter }

func (returnsToNewlines) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	for ; read < len(src); read, written = read+1, written+1 {
		switch rest := src[read:]; {
		case written == len(dst):
			return written, read, transform.ErrShortDst
		case string(rest) == "\r" && !atEOF:
			return written, read, transform.ErrShortSrc
		case bytes.HasPrefix(rest, []byte("\r\n")): // which is one line break
			read++
		}
		if dst[written] = src[read]; src[read] == '\r' {
			dst[written] = '\n'
		}
	}
	return written, read, nil
}

func trimmed(cells []string) []string {
	for i, cell := range cells {
		cell = strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' })
		if len(cell) > 2 && strings.HasPrefix(cell, `="`) && strings.Index(cell[2:], `"`) == len(cell)-3 { // which keeps Excel from dropping zeros
			cell = cell[2 : len(cell)-1]
		}
		cells[i] = cell
	}
	return cells
}

// sameName ignores case, and what people put between words.
func sameName(a, b string) bool { return strings.EqualFold(joiner.Replace(a), joiner.Replace(b)) }

var joiner = strings.NewReplacer(" ", "", "_", "", "-", "", "\n", "", "\u00a0", "")

func columnNamed(columns []string, name string) int {
	if i := slices.Index(columns, name); i >= 0 {
		return i
	}
	return slices.IndexFunc(columns, func(c string) bool { return sameName(c, name) })
}

func (s *Source) findHeader(head []byte) (*table, error) {
	fields := s.keyFields()
	if len(fields) == 0 {
		return nil, errors.New("say how to make a key of the columns, like --key 'seat/{row}-{number}'")
	}
	var best *table
	for _, separator := range separators {
		t := s.headerWith(head, separator, fields)
		if t != nil && (best == nil || t.headerLine < best.headerLine || t.headerLine == best.headerLine && len(t.columns) > len(best.columns)) {
			best = t
		}
	}
	switch first, _, _ := bytes.Cut(head, []byte("\n")); {
	case best != nil:
		return best, best.nameColumns(append(fields, slices.Sorted(maps.Keys(s.Types))...))
	case !utf8.Valid(first) || bytes.IndexByte(first, 0) >= 0:
		return nil, errEncoding
	default:
		return nil, fmt.Errorf("no header has the columns %q, which the key needs; the first line is %.200q", fields, first)
	}
}

func (s *Source) headerWith(head []byte, separator rune, fields []string) *table {
	for line := 1; len(head) > 0 && line <= 100; line++ {
		cells, _ := newCSV(bytes.NewReader(head), separator).Read() // what is malformed is no header
		cells = trimmed(cells)
		var keyColumns []int
		for _, name := range fields {
			keyColumns = append(keyColumns, columnNamed(cells, name))
		}
		if !slices.Contains(keyColumns, -1) && head[0] != '\n' && !bytes.HasPrefix(head, []byte("\r\n")) { // the reader passes over empty lines
			return &table{s, separator, line, cells, slices.Clone(cells), keyColumns}
		}
		_, head, _ = bytes.Cut(head, []byte("\n"))
	}
	return nil
}

// nameColumns spells the columns as the user has, where she has named them.
func (t *table) nameColumns(names []string) error {
	for _, name := range names {
		i := columnNamed(t.columns, name)
		if i < 0 {
			return fmt.Errorf("the header has no column %q, but only %q", name, t.columns)
		}
		if t.Types[t.columns[i]] != "" && t.Types[name] != "" && t.Types[t.columns[i]] != t.Types[name] {
			return fmt.Errorf("the column %q has two types, as %s and as %s", t.header[i], t.columns[i], name)
		}
		t.columns[i] = name
	}
	for i, name := range t.columns {
		if !utf8.ValidString(name) {
			return errEncoding
		}
		if name != "" && slices.Index(t.columns, name) < i {
			return fmt.Errorf("the header has two columns named %q", name)
		}
	}
	return nil
}

// repeatsHeader reports whether a row is the header, as in joined files and printed pages.
// A single column's must be spelt alike, since "ID" is a country.
func (t *table) repeatsHeader(cells []string) bool {
	cells, header := withoutEmptyEnd(cells), withoutEmptyEnd(t.header)
	named := slices.DeleteFunc(slices.Clone(header), func(name string) bool { return name == "" })
	return slices.Equal(cells, header) || len(named) > 1 && slices.EqualFunc(cells, header, sameName)
}

func withoutEmptyEnd(cells []string) []string {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// isOtherHeader reports whether a row names the key's columns, in any places. The rows after it would get wrong fields.
// If it names only one column, that must be spelt as the header or the user has it, since "ID" is a country.
func (t *table) isOtherHeader(cells []string) bool {
	hasDatum := func(i int) bool { return i < len(cells) && isDatum(cells[i]) && columnNamed(t.header, cells[i]) < 0 }
	if slices.ContainsFunc(t.keyColumns, hasDatum) {
		return false
	}
	misspelt := func(i int) bool { return !slices.Contains(cells, t.header[i]) && !slices.Contains(cells, t.columns[i]) }
	if !slices.ContainsFunc(t.keyColumns, misspelt) {
		return true
	}
	if slices.ContainsFunc(t.keyColumns, func(i int) bool { return columnNamed(cells, t.header[i]) < 0 }) {
		return false
	}
	named := slices.DeleteFunc(slices.Clone(t.header), func(name string) bool { return name == "" || columnNamed(cells, name) < 0 })
	return len(named) > 1
}

// isDatum reports whether a cell looks like a number, a code or an address for mail, and not like a column's name.
func isDatum(cell string) bool {
	var digits, letters int
	for _, r := range cell {
		if unicode.IsDigit(r) {
			digits++
		} else if unicode.IsLetter(r) {
			letters++
		}
	}
	return digits >= max(letters, 1) || mailAddress.MatchString(cell)
}

// mailAddress has :40 for @, as a key must.
var mailAddress = regexp.MustCompile(`^\S+:40\S+\.\S+$`)

var (
	totals = regexp.MustCompile(`(?i)^((sub|grand)[ -]?)?(totals?|totale|totaal|totalt|total général|sous-total|total general|(ins)?gesamt(summe|ergebnis)?|zwischensumme|` +
		`razem|celkem|toplam|yhteensä|итого|всего|[合小総][計计]|总计|總計|[합소총]계)\s*[:：]?$`)
	// sums are surnames too.
	sums = regexp.MustCompile(`(?i)^(sum|summe|summa|somme|somma|suma|soma|som|ergebnis):?$`)
)

// isTotals reports whether a row begins with a word for totals. One that may be a name counts only if no other cell is plain words.
func isTotals(cells []string) bool {
	first := slices.IndexFunc(cells, func(cell string) bool { return cell != "" })
	isWords := func(cell string) bool {
		return strings.ContainsFunc(cell, unicode.IsLetter) && !strings.ContainsFunc(cell, unicode.IsDigit)
	}
	return totals.MatchString(cells[first]) || sums.MatchString(cells[first]) && !slices.ContainsFunc(cells[first+1:], isWords)
}

func (t *table) parse(cells []string) (key string, value []byte, err error) {
	for i, cell := range cells {
		if !utf8.ValidString(cell) {
			return "", nil, errEncoding
		}
		if len(cells) > len(t.columns) && strings.Contains(cell, "\r") {
			return "", nil, errors.New("a cell has a carriage return, and the row too many cells: end all lines in one way")
		}
		if cell != "" && (i >= len(t.columns) || t.columns[i] == "") {
			return "", nil, fmt.Errorf("column %d has %.40q, and no name in the header: is there a %q that needs quotes?", i+1, cell, t.separator)
		}
	}
	if isTotals(cells) {
		return "", nil, fmt.Errorf("%q looks like a row of totals", cmp.Or(cells...))
	}
	value = []byte("{")
	for i, name := range t.columns {
		if name == "" {
			continue
		}
		if i >= len(cells) {
			return "", nil, fmt.Errorf("the row ends before the column %q", name)
		}
		value, _ = jsontext.AppendQuote(value, name) // it is UTF-8
		if value, err = t.appendCell(append(value, ':'), name, cells[i]); err != nil {
			return "", nil, fmt.Errorf("%s is %.40q, which %w", name, cells[i], err)
		}
		value = append(value, ',')
	}
	value[len(value)-1] = '}'
	key, err = t.key(cells)
	return key, value, err
}

// key is for cells that have been parsed.
func (t *table) key(cells []string) (string, error) {
	for _, i := range t.keyColumns {
		if name := t.columns[i]; t.Types[name] == "" && wholeAsFloat.MatchString(cells[i]) {
			return "", fmt.Errorf("the key's %s is %.40q, which may stand for a whole number: say --type %[1]s=number, or --type %[1]s=text to keep it so", name, cells[i])
		}
	}
	return t.keyOf(func(name string) jsontext.Value {
		i := columnNamed(t.columns, name)
		column, cell := t.columns[i], cells[i] // --type may spell it otherwise
		typed, _ := t.appendCell(nil, column, cell)
		if t.Types[column] == "number" && cell != "" && !bytes.ContainsAny(typed, ".eE") && floatMark.MatchString(cell) {
			typed = append(typed, ".0"...) // which shows that it has been a float
		}
		return typed
	})
}

// floatMark is the end of a whole number that has been a float. Three zeros may be a group of thousands.
var floatMark = regexp.MustCompile(`[.,]00?$`)
