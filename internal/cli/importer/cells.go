package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// Cells says how the cells of a table become JSON.
type Cells struct {
	// Types has the columns that are not text: number, bool, date or json. Their empty cells are null.
	Types map[string]string
	// Decimal is "." or ",". Without it, numbers that depend on it are bad.
	Decimal string
	// Dates is "dmy" or "mdy". Without it, dates that depend on it are bad.
	Dates string
}

// Check refuses what is none of the above.
func (c *Cells) Check() error {
	for column, kind := range c.Types {
		if !slices.Contains([]string{"text", "number", "bool", "date", "json"}, kind) {
			return fmt.Errorf("the type of %s is text, number, bool, date or json, and not %q", column, kind)
		}
	}
	if !slices.Contains([]string{"", ".", ","}, c.Decimal) || !slices.Contains([]string{"", "dmy", "mdy"}, c.Dates) {
		return errors.New("--decimal is . or , and --dates is dmy or mdy")
	}
	return nil
}

var truths = map[string]string{"true": "true", "yes": "true", "y": "true", "1": "true", "false": "false", "no": "false", "n": "false", "0": "false"}

// appendCell's error completes a sentence about the cell.
func (c *Cells) appendCell(b []byte, column, cell string) (_ []byte, err error) {
	switch kind := c.Types[column]; {
	case kind == "" || kind == "text":
		return jsontext.AppendQuote(b, cell)
	case cell == "":
		cell = "null"
	case kind == "number":
		cell, err = c.number(cell)
	case kind == "date":
		cell, err = c.date(cell)
	case kind == "bool":
		if cell = truths[strings.ToLower(cell)]; cell == "" {
			err = errors.New("is none of true, false, yes, no, 1 and 0")
		}
	default:
		value := jsontext.Value(cell)
		if value.Compact() != nil {
			err = errors.New("is not JSON")
		} else if !value.IsValid() {
			err = errors.New("repeats a name in an object, or has half of a character")
		}
		cell = string(value)
	}
	return append(b, cell...), err
}

var (
	// These have a sign, the whole part, perhaps in groups, the fraction and the exponent.
	numberForms = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^([-+−]?)(\d*|[1-9]\d{0,2}(?:(?:,\d{3})+|(?:['’\p{Zs}]\d{3})+))(?:\.(\d+))?([eE][-+]?\d+)?$`),
		",": regexp.MustCompile(`^([-+−]?)(\d*|[1-9]\d{0,2}(?:(?:\.\d{3})+|(?:['’\p{Zs}]\d{3})+))(?:,(\d+))?([eE][-+]?\d+)?$`),
	}
	notDigits = regexp.MustCompile(`\D`)
)

// number keeps every digit that counts, however many.
func (c *Cells) number(cell string) (string, error) {
	read := func(decimal string) string {
		parts := numberForms[decimal].FindStringSubmatch(cell)
		if parts == nil || parts[2]+parts[3] == "" || c.Decimal != "" && c.Decimal != decimal {
			return ""
		}
		if parts[4] != "" && notDigits.MatchString(parts[2]) { // the mark in 1.234E+3 groups no thousands
			return ""
		}
		text := strings.TrimLeft(notDigits.ReplaceAllString(parts[2], ""), "0")
		if text == "" {
			text = "0"
		}
		if parts[1] == "-" || parts[1] == "−" {
			text = "-" + text
		}
		return text + strings.TrimRight("."+parts[3], ".0") + parts[4]
	}
	return either(read("."), read(","), "number", "--decimal . or --decimal ,")
}

// either returns the one reading that a cell has, of two that may be empty.
func either(first, second, kind, flags string) (string, error) {
	switch {
	case first == "" && second == "":
		return "", fmt.Errorf("is not a %s", kind)
	case first != "" && second != "" && first != second:
		return "", fmt.Errorf("may be %s or %s: say %s", first, second, flags)
	}
	return max(first, second), nil
}

var dateLayouts = map[string][]string{
	"":    {"2006-1-2", "2-Jan-2006", "2-January-2006", "Jan-2-2006", "January-2-2006"},
	"dmy": {"2-1-2006"},
	"mdy": {"1-2-2006"},
}

var (
	midnight       = regexp.MustCompile(`[T ]0?0:00(:00(\.0+)?)?Z?$`)
	dateSeparators = regexp.MustCompile(`[-/., ]+`)
)

// date takes no year of two digits, since nothing tells its century.
func (c *Cells) date(cell string) (string, error) {
	cell = dateSeparators.ReplaceAllString(midnight.ReplaceAllString(cell, ""), "-")
	read := func(order string) string {
		for _, layout := range slices.Concat(dateLayouts[""], dateLayouts[order]) {
			if day, err := time.Parse(layout, cell); err == nil && (c.Dates == "" || c.Dates == order) {
				return `"` + day.Format(time.DateOnly) + `"`
			}
		}
		return ""
	}
	return either(read("dmy"), read("mdy"), "date with a year of four digits", "--dates dmy or --dates mdy")
}
