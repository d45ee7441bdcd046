// Package plaintext reads the text that people give to Fletch: files, standard input and environment
// variables. It promises that a byte order mark, and UTF-16 with one, give the same result as plain
// UTF-8. Damaged UTF-16 is an error. Text without a mark passes byte for byte, so whoever parses it still decides what is valid.
package plaintext

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

func decoder() transform.Transformer {
	return transform.Chain(&wholeUTF16{}, unicode.BOMOverride(transform.Nop))
}

// NewReader yields the text of r as UTF-8, without a byte order mark.
func NewReader(r io.Reader) io.Reader { return transform.NewReader(r, decoder()) }

// Decode is NewReader for bytes that have been read already. It returns damaged UTF-16 as it is, which is no valid UTF-8.
func Decode(saved string) string {
	text, _, err := transform.String(decoder(), saved)
	if err != nil {
		return saved
	}
	return text
}

// ReadFile is os.ReadFile for text.
func ReadFile(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(decoder(), saved)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// ReadPEM is ReadFile for certificates and keys. Such files are often several joined together, and a
// mark at the start of any part would make package pem skip its first block without an error.
func ReadPEM(path string) ([]byte, error) {
	text, err := ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

// ReadValue reads a file that holds one value, such as a token, and trims it.
func ReadValue(path string) (string, error) {
	text, err := ReadFile(path)
	return strings.TrimSpace(string(text)), err
}

// TrimEnvironment trims the variables whose names begin with one of the prefixes. A variable is often
// filled from a file, with that file's final newline. They are changed in place, since libraries read some.
func TrimEnvironment(prefixes ...string) {
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			_ = os.Setenv(name, Trim(value)) // the name was valid before
		}
	}
}

// Trim returns a value without a byte order mark, and without white space around it.
func Trim(value string) string { return strings.TrimSpace(Decode(value)) }
