package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

var placeholder = regexp.MustCompile(`\{[^{}]+\}`)

// keyFields lists the names in the key's pattern.
func (s *Source) keyFields() (names []string) {
	for _, found := range placeholder.FindAllString(s.Key, -1) {
		names = append(names, strings.Trim(found, "{}"))
	}
	return names
}

// keyOf fills in the key's pattern.
func (s *Source) keyOf(field func(name string) jsontext.Value) (key string, err error) {
	key = placeholder.ReplaceAllStringFunc(s.Key, func(found string) (text string) {
		var problem error
		switch value := field(strings.Trim(found, "{}")); value.Kind() {
		case '0':
			if text, problem = plainNumber(string(value)); problem != nil {
				err = fmt.Errorf("the key's %s is %.40s, which %w", found, value, problem)
			}
		case 't', 'f':
			text = string(value)
		default:
			_ = json.Unmarshal(value, &text) // any other kind than a string leaves it empty
		}
		if text == "" && problem == nil {
			err = fmt.Errorf("the key needs %s, which is missing or empty", found)
		}
		return text
	})
	return key, err
}

var (
	jsonNumber = regexp.MustCompile(`^(-?)(\d+)(?:\.(\d+))?(?:[eE]([-+]?\d+))?$`)
	errRounded = errors.New("may have lost digits: export it as a whole number, or as text")
)

// A float has every number of up to floatDigits digits, and none whose exponent is below leastExponent.
const floatDigits, leastExponent = 15, -324

// plainNumber spells a number of JSON in one way, so that 7, 7.0 and 0.7e1 make one key. It refuses a float that may stand
// for a longer ID, as 1.23457E+11 does.
func plainNumber(number string) (string, error) {
	parts := jsonNumber.FindStringSubmatch(number)
	sign, digits, isFloat := parts[1], parts[2]+parts[3], parts[3]+parts[4] != ""
	exponent, _ := strconv.Atoi(parts[4]) // none is 0, and one that is too long is the largest
	if exponent > len(parts[3]) || exponent < leastExponent {
		return "", errRounded
	}
	padding := max(-exponent, 0)
	digits, point := strings.Repeat("0", padding)+digits, padding+len(parts[2])+exponent
	whole, fraction := strings.TrimLeft(digits[:point], "0"), strings.TrimRight(digits[point:], "0")
	switch {
	case isFloat && len(whole) > floatDigits:
		return "", errRounded
	case whole+fraction == "":
		return "0", nil
	case whole == "":
		whole = "0"
	}
	return strings.TrimSuffix(sign+whole+"."+fraction, "."), nil
}

// wholeAsFloat is how data frames and spreadsheets write the IDs of a column that they have taken for floats.
var wholeAsFloat = regexp.MustCompile(`^-?(0|[1-9]\d*)\.(0*|\d+[eE][-+]?\d+)$`)
