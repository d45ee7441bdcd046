package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/halden-market/fletch/internal/shell/jsonl"
)

func (s *Source) readLines(text *bufio.Reader, do func(Row) error) error {
	if len(s.Types) > 0 {
		return errors.New("--type is for CSV: values in JSON have their types")
	}
	lines := bufio.NewScanner(withNewlines(text))
	lines.Buffer(nil, jsonl.MaxBatch)
	number, rows := 0, 0
	for lines.Scan() {
		number++
		line := bytes.Trim(lines.Bytes(), " \t\r\ufeff") // files that were joined have a mark at each start
		if len(line) == 0 {
			continue
		}
		if rows++; rows == 1 && (line[0] == '[' || string(line) == "{") {
			return errors.New("this is JSON, but not one object on each line: `jq -c '.[]'` turns an array into lines, and `jq -c .` objects that take several")
		}
		row := Row{Line: number}
		row.Key, row.Value, row.Problem = s.parseLine(line)
		if err := do(row); err != nil {
			return err
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", number+1, err)
	}
	return nil
}

func (s *Source) parseLine(line []byte) (key string, value []byte, err error) {
	if !utf8.Valid(line) {
		return "", nil, errEncoding
	}
	if s.Key == "" {
		o, err := jsonl.Parse(line)
		switch {
		case errors.Is(err, json.ErrUnknownName):
			return "", nil, errors.New(`a line has "key" and "value", unless --key says how to make a key of its fields`)
		case err != nil:
			return "", nil, err
		case len(o.FollowUps) > 0:
			return "", nil, errors.New("only a restore takes follow-ups: `jq -c 'select(.value) | del(.follow_ups)'` leaves them out")
		}
		return string(o.Key), o.Value, nil
	}
	var fields map[string]jsontext.Value
	compact := jsontext.Value(slices.Clone(line))
	if err := json.Unmarshal(line, &fields); err != nil {
		return "", nil, err
	}
	_ = compact.Compact() // it has just been parsed
	key, err = s.keyOf(func(name string) jsontext.Value { return fields[name] })
	return key, compact, err
}
