// Package jsonl writes and reads objects as JSON lines: the form that they have in a backup and in an
// import. It promises that whatever it reads is an object that a cluster could have had.
package jsonl

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// MaxBatch is the most bytes of lines that a proxy takes at once, and so bounds one line too.
const MaxBatch = 8 << 20

// MaxFollowUps bounds those of one line, since each change to an object's list takes as long as the list is.
// Procedures put up to 256 on one object.
const MaxFollowUps = 1024

// Object is one line.
type Object struct {
	wire.Restored
	// Version is the one that it had. A restore gives it a higher one.
	Version object.Version
}

type line struct {
	Key       string         `json:"key"`
	Version   object.Version `json:"version"`
	Value     jsontext.Value `json:"value"`
	FollowUps []followUp     `json:"follow_ups"`
}

// followUp has the names of the API where that shows the same.
type followUp struct {
	ID        string         `json:"id"`
	Procedure string         `json:"procedure,omitzero"`
	Write     []object.Key   `json:"write,omitempty"`
	Read      []object.Key   `json:"read,omitempty"`
	Args      jsontext.Value `json:"args,omitzero"`
	Allowance uint16         `json:"allowance,omitzero"`
	Prompt    bool           `json:"prompt,omitzero"`
	Caller    object.Caller  `json:"caller,omitzero"`
	ByUser    bool           `json:"by_user,omitzero"`
	Endpoint  string         `json:"endpoint,omitzero"`
	Value     jsontext.Value `json:"value,omitzero"`
	Region    string         `json:"region,omitzero"`
	Tries     uint8          `json:"tries,omitzero"`
	RetryAt   object.Millis  `json:"retry_at_ms,omitzero"`
	Asked     uint32         `json:"retry_after_s,omitzero"`
	Error     string         `json:"error,omitzero"`
	Failed    bool           `json:"failed,omitzero"`
}

// Verbatim leaves values and arguments byte for byte as they are.
var Verbatim = json.JoinOptions(jsontext.PreserveRawStrings(true), jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))

// Append adds an object's line, with its newline.
func Append(b []byte, o *Object) ([]byte, error) {
	b = append(append(append(b, `{"key":"`...), o.Key...), '"') // no key needs an escape
	b = strconv.AppendUint(append(b, `,"version":`...), uint64(o.Version), 10)
	if len(o.Value) > 0 {
		b = append(append(b, `,"value":`...), o.Value...)
	}
	if len(o.FollowUps) > 0 {
		described := make([]followUp, len(o.FollowUps))
		for i, f := range o.FollowUps {
			described[i] = describe(f)
		}
		encoded, err := json.Marshal(described, Verbatim)
		if err != nil {
			return b, fmt.Errorf("the follow-ups of %s: %w", o.Key, err)
		}
		b = append(append(b, `,"follow_ups":`...), encoded...)
	}
	return append(b, "}\n"...), nil
}

func describe(f *object.FollowUp) followUp {
	p := f.Progress
	d := followUp{ID: f.ID.String(), Allowance: f.Allowance, Prompt: f.Prompt, Caller: f.Caller, ByUser: f.ByUser, Region: f.Region, Tries: p.Tries, RetryAt: p.RetryAt, Asked: p.Asked, Error: p.Error, Failed: p.Failed}
	if f.Call != nil {
		d.Procedure = f.Call.Module + "." + f.Call.Function
		d.Write, d.Read = f.Keys[:f.Writes], f.Keys[f.Writes:]
		d.Args = orNil(f.Call.Args)
	} else {
		d.Endpoint = f.Message.Endpoint
		d.Value = orNil(f.Message.Value)
	}
	return d
}

func orNil(value []byte) jsontext.Value {
	if len(value) == 0 {
		return nil
	}
	return value
}

// Parse reads one line. The object shares no memory with it.
func Parse(text []byte) (*Object, error) {
	var l line
	if err := json.Unmarshal(text, &l, json.RejectUnknownMembers(true)); err != nil {
		return nil, err
	}
	o := &Object{Restored: wire.Restored{Key: object.Key(l.Key), Value: compact(l.Value)}, Version: l.Version}
	if _, err := object.ParseKey(strings.TrimPrefix(l.Key, object.ReservedPrefix)); err != nil {
		return nil, err
	}
	switch {
	case string(o.Value) == "null" || len(o.Value)+len(l.FollowUps) == 0:
		return nil, fmt.Errorf("%s needs a value, which is any JSON but null", o.Key)
	case len(o.Value) > object.MaxValueBytes:
		return nil, fmt.Errorf("%s has %d bytes, and a value at most %d", o.Key, len(o.Value), object.MaxValueBytes)
	case len(o.Value) > 0 && o.Key.Reserved():
		return nil, fmt.Errorf("%s is a name that only Fletch may use", o.Key)
	}
	if err := CheckDepth(o.Value); err != nil {
		return nil, fmt.Errorf("%s: %w", o.Key, err)
	}
	if len(l.FollowUps) > MaxFollowUps {
		return nil, fmt.Errorf("%s has %d follow-ups, and a line at most %d: spread them over more keys", o.Key, len(l.FollowUps), MaxFollowUps)
	}
	for i := range l.FollowUps {
		f, err := l.FollowUps[i].parse()
		if err == nil && slices.ContainsFunc(o.FollowUps, func(other *object.FollowUp) bool { return other.ID == f.ID }) {
			err = errors.New("it is there twice")
		}
		if err != nil {
			return nil, fmt.Errorf("follow-up %d of %s: %w", i+1, o.Key, err)
		}
		o.FollowUps = append(o.FollowUps, f)
	}
	return o, nil
}

func compact(value jsontext.Value) []byte {
	if bytes.ContainsAny(value, " \t\r\n") {
		_ = value.Compact() // it has been parsed once
	}
	return value
}

// lastDate is the end of the year 9999, and of the times that the API can write.
const lastDate object.Millis = 253_402_300_799_999

func (d *followUp) parse() (*object.FollowUp, error) {
	id, err := object.ParseOpID(d.ID)
	if err != nil {
		return nil, err
	}
	f := &object.FollowUp{
		ID: id, Allowance: d.Allowance, Prompt: d.Prompt, Caller: d.Caller, ByUser: d.ByUser, Region: d.Region,
		Progress: object.Progress{Tries: d.Tries, RetryAt: d.RetryAt, Asked: d.Asked, Error: d.Error, Failed: d.Failed},
	}
	module, function, dotted := strings.Cut(d.Procedure, ".")
	switch {
	case max(f.Due(), d.RetryAt) > lastDate:
		return nil, errors.New("it is dated beyond the year 9999")
	case d.RetryAt < 0:
		return nil, errors.New("it is to be retried before the year 1970")
	case len(d.Args)+len(d.Value) > object.MaxFollowUpValue:
		return nil, fmt.Errorf("its value or its arguments have over %d bytes", object.MaxFollowUpValue)
	case d.Endpoint != "" && d.Procedure == "":
		f.Message = &object.Message{Endpoint: d.Endpoint, Value: compact(d.Value)}
		return f, CheckDepth(f.Message.Value)
	case d.Endpoint != "" || !dotted || d.Allowance == 0 || d.Allowance > object.FullAllowance:
		return nil, errors.New("it needs either an endpoint, or a procedure and an allowance")
	}
	f.Call = &object.Call{Module: module, Function: function, Args: compact(d.Args)}
	f.Keys, f.Writes = slices.Concat(d.Write, d.Read), uint8(len(d.Write))
	return f, cmp.Or(checkKeys(f.Keys), CheckDepth(f.Call.Args))
}

func checkKeys(keys []object.Key) error {
	if len(keys) == 0 || len(keys) > object.MaxKeys {
		return fmt.Errorf("a call names from 1 to %d keys", object.MaxKeys)
	}
	for i, key := range keys {
		if _, err := object.ParseKey(string(key)); err != nil {
			return err
		}
		if slices.Contains(keys[:i], key) {
			return fmt.Errorf("it names %s twice", key)
		}
	}
	return nil
}
