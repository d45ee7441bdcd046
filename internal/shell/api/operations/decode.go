package operations

import (
	"bytes"
	"io"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/jsonl"
)

// reader walks a JSON body without reflection. It keeps its first problem, after
// which every step does nothing. Repeated names and bad UTF-8 are malformed.
type reader struct {
	decoder *decoder // nil after end
	problem *problem.Problem
}

// decoder is held only while a body is parsed, and not while its request waits. It keeps
// an index of the last object's names, which can take ten times the memory of the body.
type decoder struct {
	jsontext.Decoder
	source bytes.Buffer
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

func (d *decoder) reset(body []byte) {
	d.source = *bytes.NewBuffer(body)
	d.Reset(&d.source)
}

func decode(body []byte) reader {
	d := decoders.Get().(*decoder)
	d.reset(body)
	return reader{decoder: d}
}

func (r *reader) fail(p *problem.Problem) {
	if r.problem == nil {
		r.problem = p
	}
}

func (r *reader) check(err error) bool {
	switch err {
	case nil:
	case io.EOF:
		r.fail(problem.Invalid.Because("the body is empty, and should be JSON"))
	default:
		r.fail(problem.Invalid.Because("malformed JSON: %v", err))
	}
	return r.problem == nil
}

// end returns the problem, if any, with the whole body. It is the reader's last step.
func (r *reader) end() *problem.Problem {
	if r.problem == nil {
		if _, err := r.decoder.ReadToken(); err != io.EOF {
			r.fail(problem.Invalid.Because("malformed JSON: more follows the first value"))
		}
	}
	r.decoder.reset(nil)
	decoders.Put(r.decoder)
	r.decoder = nil
	return r.problem
}

// raw reads the next value, which is valid until the next step.
func (r *reader) raw() jsontext.Value {
	if r.problem != nil {
		return nil
	}
	value, err := r.decoder.ReadValue()
	if !r.check(err) {
		return nil
	}
	return value
}

// open enters an object ('{') or an array ('['). A null is an empty one, for
// which it returns false.
func (r *reader) open(want jsontext.Kind, what string) bool {
	if r.problem != nil {
		return false
	}
	token, err := r.decoder.ReadToken()
	if !r.check(err) || token.Kind() == 'n' {
		return false
	}
	if token.Kind() != want {
		r.fail(problem.Invalid.Because("%s", what))
	}
	return r.problem == nil
}

// more reports whether the open object or array goes on, and else leaves it.
func (r *reader) more() bool {
	if r.problem != nil {
		return false
	}
	if next := r.decoder.PeekKind(); next != '}' && next != ']' {
		return true
	}
	_, err := r.decoder.ReadToken()
	r.check(err)
	return false
}

// text reads a string or a name, which is valid until the next step.
func (r *reader) text() []byte {
	quoted := r.raw()
	if quoted.Kind() != '"' {
		r.fail(problem.Invalid.Because("a key is a string, not %.40s", []byte(quoted)))
		return nil
	}
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	text, err := jsontext.AppendUnquote(nil, quoted)
	r.check(err)
	return text
}

func (r *reader) key() object.Key {
	key, err := object.ParseKey(string(r.text()))
	if err != nil {
		r.fail(problem.Invalid.Because("%v", err))
	}
	return key
}

// keys appends an array of keys to a list.
func (r *reader) keys(list []object.Key, what string) []object.Key {
	if r.open('[', what) {
		for r.more() && r.room(len(list)) {
			list = append(list, r.key())
		}
	}
	return list
}

// room checks that a request with so many keys may have one more.
func (r *reader) room(keys int) bool {
	if keys >= object.MaxKeys {
		r.fail(problem.Invalid.Because("an operation names at most %d keys", object.MaxKeys))
	}
	return r.problem == nil
}

// compact reads any JSON into bytes of its own, without white space and otherwise
// as it was written, so that numbers stay exact. It is nil for null.
func (r *reader) compact(what string) []byte {
	raw := r.raw()
	if raw == nil || raw.Kind() == 'n' {
		return nil
	}
	value := raw.Clone()
	if bytes.ContainsAny(value, " \t\r\n") && r.check(value.Compact()) {
		value = value.Clone() // the stored value must not keep the room of its padding
	}
	if len(value) > object.MaxValueBytes {
		r.fail(problem.TooLarge.Because("%s has at most %d bytes, not %d", what, object.MaxValueBytes, len(value)))
	}
	return value
}

func (r *reader) value() []byte {
	value := r.compact("a value")
	if value == nil {
		r.fail(problem.Invalid.Because("a value is any JSON but null; delete the key instead"))
	} else if err := jsonl.CheckDepth(value); err != nil {
		r.fail(problem.Invalid.Because("%v", err))
	}
	return value
}
