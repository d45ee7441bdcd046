// Package importer is the work of `fletch import`: it writes the rows of a file into a cluster that is serving.
//
// It promises that it has checked the whole file before it writes anything, that it names each line that it leaves out, that
// it never guesses at a number or a date that could be read in two ways, and that it replaces an object only if told to.
package importer

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/jsonl"
)

// Source is a file, and how to read it.
type Source struct {
	Path string
	// Format is "csv" or "jsonl". If it is empty, the file's name tells.
	Format string
	// Encoding is the name of one, for a file that is not in Unicode.
	Encoding string
	// Key is a pattern like "seat/{row}-{number}". Without one, each line of JSON has a key and a value.
	Key string
	Cells
}

// Row is an object, or else a Problem.
type Row struct {
	Line    int
	Key     string
	Value   []byte
	Problem error
	// Skipped says that the line is no row, such as a title. The Problem says what it is, and stops nothing.
	Skipped bool
}

var errEncoding = errors.New("this is not UTF-8: save the file so, or say what it is, like --encoding windows-1252")

// Each calls a function with every row that is not empty, until that fails. A key's second row has a problem.
func (s *Source) Each(do func(Row) error) error {
	file, err := os.Open(s.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, read, err := s.open(file)
	if err != nil {
		return err
	}
	lines := map[string]int{}
	empty := true
	err = read(bufio.NewReaderSize(text, headBytes), func(row Row) error {
		empty = empty && row.Skipped
		if s.Encoding != "" && bytes.ContainsRune(row.Value, utf8.RuneError) { // the decoders' only sign of bad bytes
			row.Problem = fmt.Errorf("this is not %s, or has the character U+FFFD: name another --encoding, or none for UTF-8", s.Encoding)
		}
		if row.Problem == nil {
			row.Problem = check(row, lines[row.Key])
		}
		if row.Problem == nil {
			lines[row.Key] = row.Line
		}
		return do(row)
	})
	if err == nil && empty {
		return fmt.Errorf("%s has no rows", s.Path)
	}
	return err
}

func (s *Source) open(file io.Reader) (text io.Reader, read func(*bufio.Reader, func(Row) error) error, err error) {
	name, zipped := strings.CutSuffix(strings.ToLower(s.Path), ".gz")
	if zipped {
		if file, err = gzip.NewReader(file); err != nil {
			return nil, nil, err
		}
	}
	if text, err = s.decoded(file); err != nil {
		return nil, nil, err
	}
	format := s.Format
	if format == "" {
		format = strings.TrimPrefix(filepath.Ext(name), ".")
	}
	switch format {
	case "csv", "tsv", "txt":
		return text, s.readTable, nil
	case "jsonl", "ndjson", "ldjson", "jsonlines", "json":
		return text, s.readLines, nil
	}
	return nil, nil, fmt.Errorf("the format %q is neither csv nor jsonl: save the file as one of those, or say which it is with --format", format)
}

// check takes the line of an earlier row with the same key, or 0.
func check(row Row, earlier int) error {
	if _, err := object.ParseKey(row.Key); err != nil {
		return err
	}
	switch {
	case earlier != 0:
		return fmt.Errorf("line %d has the key %s too", earlier, row.Key)
	case len(row.Value) > object.MaxValueBytes:
		return fmt.Errorf("%s has %d bytes, and a value at most %d", row.Key, len(row.Value), object.MaxValueBytes)
	}
	return jsonl.CheckDepth(row.Value)
}
