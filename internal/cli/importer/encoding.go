package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/halden-market/fletch/internal/shell/jsonl"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

// decoded is a file's text as UTF-8.
func (s *Source) decoded(file io.Reader) (io.Reader, error) {
	if s.Encoding == "" {
		return plaintext.NewReader(file), nil
	}
	encoding, err := htmlindex.Get(s.Encoding)
	if err != nil {
		return nil, fmt.Errorf("%q is no known encoding", s.Encoding)
	}
	raw := bufio.NewReaderSize(file, jsonl.MaxBatch)
	file = raw
	name, _ := htmlindex.Name(encoding) // it has come from that index
	if mark, _ := raw.Peek(3); name[:3] != "utf" && !hasByteOrderMark(mark) {
		_, narrow := encoding.(*charmap.Charmap)
		file = &notUTF8{raw: raw, encoding: s.Encoding, narrow: narrow}
	}
	return plaintext.NewReader(transform.NewReader(file, unicode.BOMOverride(encoding.NewDecoder()))), nil
}

func hasByteOrderMark(start []byte) bool {
	return bytes.HasPrefix(start, []byte("\xef\xbb\xbf")) || bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff"))
}

// notUTF8 passes on a file that is said to be in an older encoding, and fails if it is in UTF-8, wholly or in some lines.
// Those encodings take nearly any bytes, so their decoders would turn Zoë into ZoÃ« without an error.
type notUTF8 struct {
	raw      *bufio.Reader
	encoding string
	// narrow is set if each character is one byte. Such a line is hardly ever valid UTF-8 by chance, but a short one in a wider encoding may be.
	narrow bool

	rest   []byte // of the present line
	number int
	// firstValid is the first line that is valid UTF-8 and not ASCII, and anyInvalid tells whether another is not valid.
	firstValid int
	anyInvalid bool
}

// sureAfter is how many bytes beyond one for each character show a line to be UTF-8 whatever the others are. That is three of Japanese.
const sureAfter = 6

func (r *notUTF8) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		line, err := r.raw.ReadSlice('\n')
		switch {
		case len(line) > 0:
			err = r.check(line) // any other error comes again
		case errors.Is(err, io.EOF) && r.firstValid > 0 && !r.anyInvalid:
			err = r.refusal(r.firstValid)
		}
		if err != nil {
			return 0, err
		}
		r.rest = line
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

func (r *notUTF8) check(line []byte) error {
	r.number++
	switch extra := len(line) - utf8.RuneCount(line); {
	case !utf8.Valid(line):
		r.anyInvalid = true
	case extra >= sureAfter || extra > 0 && r.narrow:
		return r.refusal(r.number)
	case extra > 0 && r.firstValid == 0:
		r.firstValid = r.number
	}
	return nil
}

func (r *notUTF8) refusal(line int) error {
	return fmt.Errorf("line %d is UTF-8, which --encoding %s would garble: leave that flag out, or convert the whole file to UTF-8", line, r.encoding)
}
