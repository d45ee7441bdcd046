package operations

import (
	"maps"
	"slices"
	"strconv"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// A receipt recognizes a repeated request by the fingerprint of its operation, so nothing here may
// depend on the order of names in a body, or on its white space. See spelling.go for the values in it.

// parseCall reads {"write": [KEY], "read": [KEY], "args": ANY}.
func parseCall(r *reader, call *object.Call) *object.Operation {
	var writeSpace, readSpace [object.MaxKeys]object.Key
	writes, reads := writeSpace[:0], readSpace[:0]
	for open := r.open('{', "the body is an object with write, read and args"); open && r.more(); {
		switch name := r.text(); string(name) {
		case "write":
			writes = r.keys(writes, "write is an array of keys")
		case "read":
			reads = r.keys(reads, "read is an array of keys")
		case "args":
			call.Args = r.compact("args")
		default:
			r.fail(problem.Invalid.Because("a call has write, read and args, but no %.40q", name))
		}
	}
	keys := slices.Concat(writes, reads)
	checkDistinct(r, keys)
	checkCount(r, keys)
	return &object.Operation{Keys: keys, Writes: uint8(len(writes)), Call: call}
}

func checkDistinct(r *reader, keys []object.Key) {
	for i, key := range keys {
		if slices.Contains(keys[:i], key) {
			r.fail(problem.Invalid.Because("the key %q is named twice", key))
		}
	}
}

func checkCount(r *reader, keys []object.Key) {
	if r.room(len(keys)-1) && len(keys) == 0 {
		r.fail(problem.Invalid.Because("an operation names at least one key"))
	}
}

// txnRequest is a transaction as the client wrote it.
type txnRequest struct {
	conditions map[object.Key]object.Version
	gets       []object.Key
	deletes    []object.Key
	puts       map[object.Key][]byte
}

// parseTxn reads {"if": {KEY: VERSION}, "get": [KEY], "put": {KEY: VALUE}, "delete": [KEY]}.
func parseTxn(r *reader) *object.Operation {
	t := txnRequest{conditions: map[object.Key]object.Version{}, puts: map[object.Key][]byte{}}
	for open := r.open('{', "the body is an object with if, get, put and delete"); open && r.more(); {
		switch name := r.text(); string(name) {
		case "if":
			for open := r.open('{', "if is an object of keys and versions"); open && r.more() && r.room(len(t.conditions)); {
				key := r.key()
				t.conditions[key] = parseVersion(r)
			}
		case "put":
			for open := r.open('{', "put is an object of keys and values"); open && r.more() && r.room(len(t.puts)); {
				key := r.key()
				t.puts[key] = r.value()
			}
		case "get":
			t.gets = r.keys(nil, "get is an array of keys")
		case "delete":
			t.deletes = r.keys(nil, "delete is an array of keys")
		default:
			r.fail(problem.Invalid.Because("a txn has if, get, put and delete, but no %.40q", name))
		}
	}
	return t.operation(r)
}

func parseVersion(r *reader) object.Version {
	text := r.raw()
	version, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		r.fail(problem.Invalid.Because("a version is a whole number, not %.40s", []byte(text)))
	}
	return object.Version(version)
}

// operation puts the written keys first and the others after them, each sorted.
func (t *txnRequest) operation(r *reader) *object.Operation {
	keys := slices.AppendSeq(t.deletes, maps.Keys(t.puts))
	slices.Sort(keys)
	checkDistinct(r, keys)
	checkDistinct(r, t.gets)
	writes := len(keys)
	for _, key := range slices.AppendSeq(slices.Clone(t.gets), maps.Keys(t.conditions)) {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys[writes:])
	checkCount(r, keys)

	txn := &object.Txn{}
	for i, key := range keys {
		if version, ok := t.conditions[key]; ok {
			txn.If = append(txn.If, object.Condition{Key: uint8(i), Version: version})
		}
		if slices.Contains(t.gets, key) {
			txn.Get = append(txn.Get, uint8(i))
		}
		if i < writes {
			txn.Put = append(txn.Put, object.Put{Key: uint8(i), Value: t.puts[key]})
		}
	}
	return &object.Operation{Keys: keys, Writes: uint8(writes), Txn: txn}
}

func BodyTooLarge(limit, length int) *problem.Problem {
	return problem.TooLarge.Because("this request's body has at most %d bytes, not %d", limit, length)
}

// IsName checks the name of a module or a token.
func IsName(s string) bool {
	for _, c := range []byte(s) {
		if (c < 'a' || c > 'z') && (c < 'A' || c > 'Z') && (c < '0' || c > '9') && c != '_' && c != '-' {
			return false
		}
	}
	return s != "" && len(s) <= 64
}
