package operations

import (
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// The answers of the hot paths are appended by hand. No key needs escaping, and
// values and results are JSON already.

// AppendKey opens an object with `"key":KEY,`.
func AppendKey(b []byte, key object.Key) []byte {
	return append(append(append(b, `{"key":"`...), key...), `",`...)
}

func AppendVersion(b []byte, version object.Version) []byte {
	return strconv.AppendUint(append(b, `"version":`...), uint64(version), 10)
}

func AppendValue(b []byte, value object.Value) []byte {
	return AppendJSON(append(AppendVersion(b, value.Version), `,"value":`...), value.JSON)
}

func AppendJSON(b, json []byte) []byte {
	if len(json) == 0 {
		return append(b, "null"...)
	}
	return append(b, json...)
}

// appendName begins member number i of an object.
func appendName(b []byte, i int, key object.Key) []byte {
	if i > 0 {
		b = append(b, ',')
	}
	return append(append(append(b, '"'), key...), `":`...)
}

// appendVersions tells a user only of the keys that she named. Those that her call found may come from objects that she cannot read.
func appendVersions(b []byte, op *object.Operation, outcome *object.Outcome) []byte {
	keys, versions := op.Keys, outcome.Versions
	if op.User == nil {
		keys = op.WithFound(outcome.Found).Keys
	} else {
		versions = versions[:len(versions)-len(outcome.Found)]
	}
	b = append(b, '{')
	for i, version := range versions {
		b = strconv.AppendUint(appendName(b, i, keys[i]), uint64(version), 10)
	}
	return append(b, '}')
}

func AppendTxnAnswer(b []byte, op *object.Operation, outcome *object.Outcome) []byte {
	b = append(b, `{"objects":{`...)
	for i, value := range outcome.Got {
		b = append(appendName(b, i, op.Keys[op.Txn.Get[i]]), '{')
		b = append(AppendValue(b, value), '}')
	}
	return append(appendVersions(append(b, `},"versions":`...), op, outcome), '}')
}

func AppendCallAnswer(b []byte, op *object.Operation, outcome *object.Outcome) []byte {
	b = AppendJSON(append(b, `{"result":`...), outcome.Result)
	b = appendVersions(append(b, `,"versions":`...), op, outcome)
	if showsContext(op, outcome) {
		b = appendContext(b, outcome)
	}
	return append(b, '}')
}

func Millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
