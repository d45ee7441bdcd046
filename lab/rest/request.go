package rest

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/halden-market/fletch/internal/core/object"
)

// appendRequest writes out a whole HTTP request. Keys need no escaping, either in
// a path or in JSON.
func appendRequest(b []byte, host, token string, op *object.Operation) []byte {
	var scratch [512]byte
	var body []byte
	switch {
	case op.Call != nil:
		b, body = join(b, "POST /v1/call/", op.Call.Module, ".", op.Call.Function), appendCall(scratch[:0], op)
	case op.Txn != nil:
		b, body = join(b, "POST /v1/txn"), appendTxn(scratch[:0], op)
	default:
		b = join(b, "GET /v1/objects/", string(op.Keys[0]))
	}
	b = join(b, " HTTP/1.1\r\nHost: ", host, "\r\nAuthorization: Bearer ", token, "\r\n")
	if op.Writes > 0 {
		b = join(b, "Idempotency-Key: ", op.ID.String(), "\r\nFletch-No-Resend: ", host, "\r\n")
	}
	if body != nil {
		b = join(b, "Content-Type: application/json\r\nContent-Length: ", strconv.Itoa(len(body)), "\r\n")
	}
	return append(join(b, "\r\n"), body...)
}

// addHeader puts a line into a whole request.
func addHeader(request []byte, line string) []byte {
	return slices.Insert(request, bytes.IndexByte(request, '\n')+1, []byte(line)...)
}

func join(b []byte, parts ...string) []byte {
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

func appendCall(b []byte, op *object.Operation) []byte {
	b = join(b, `{"write":[`)
	for _, key := range op.Keys[:op.Writes] {
		b = appendKey(b, key)
	}
	b = join(b, `],"read":[`)
	for _, key := range op.Keys[op.Writes:] {
		b = appendKey(b, key)
	}
	b = join(b, "]")
	if len(op.Call.Args) > 0 {
		b = append(join(b, `,"args":`), op.Call.Args...)
	}
	return join(b, "}")
}

// appendTxn writes conditions on versions, gets, puts and deletions: all that the
// lab's transactions have.
func appendTxn(b []byte, op *object.Operation) []byte {
	b = join(b, `{"if":{`)
	for _, c := range op.Txn.If {
		b = strconv.AppendUint(join(appendKey(b, op.Keys[c.Key]), ":"), uint64(c.Version), 10)
	}
	b = join(b, `},"get":[`)
	for _, position := range op.Txn.Get {
		b = appendKey(b, op.Keys[position])
	}
	b = join(b, `],"put":{`)
	for _, put := range op.Txn.Put {
		if len(put.Value) > 0 {
			b = append(join(appendKey(b, op.Keys[put.Key]), ":"), put.Value...)
		}
	}
	b = join(b, `},"delete":[`)
	for _, put := range op.Txn.Put {
		if len(put.Value) == 0 {
			b = appendKey(b, op.Keys[put.Key])
		}
	}
	return join(b, "]}")
}

func appendKey(b []byte, key object.Key) []byte {
	if last := b[len(b)-1]; last != '[' && last != '{' {
		b = append(b, ',')
	}
	return join(b, `"`, string(key), `"`)
}
