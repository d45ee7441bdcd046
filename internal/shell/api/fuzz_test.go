package api

import (
	"bytes"
	"encoding/json"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

// tape is a connection that plays some bytes and records the answer.
type tape struct {
	net.TCPConn
	in, out bytes.Buffer
}

func (t *tape) Read(p []byte) (int, error)       { return t.in.Read(p) }
func (t *tape) Write(p []byte) (int, error)      { return t.out.Write(p) }
func (t *tape) SetReadDeadline(time.Time) error  { return nil }
func (t *tape) SetWriteDeadline(time.Time) error { return nil }

func (t *tape) play(s *Server) {
	c := new(conn)
	c.Open(t, netip.Prefix{}, s.shares)
	c.Socket.StopTiming()
	c.Socket.Credit = time.Hour
	c.Conn = &c.Socket
	_ = s.http1.shortHeads.ServeConn(c)
}

// FuzzRequest checks that whatever a client sends, the answer is JSON and not a
// panic, and what reaches the core is well formed and the same every time.
func FuzzRequest(f *testing.F) {
	f.Add("POST", "/v1/txn", "", `{"if":{"a":0},"get":["a","b"],"put":{"c":{"x":[1, 2]}},"delete":["d@osaka"]}`)
	f.Add("POST", "/v1/call/counter.add", "Fletch-Timing: 1\r\n", `{"write":["a"],"read":["b"],"args":{"n":1}}`)
	f.Add("PUT", "/v1/objects/a%2F..", "If-Match: \"1\"\r\nFletch-Timeout: 1s\r\n", ` "v" `)
	f.Add("GET", "/v1/objects?prefix=a&after=b&limit=3", "", "")
	f.Add("POST", "/v1/tokens", "", `{"name":"t","scopes":["read"],"prefixes":["a"],"ttl":"1h"}`)
	f.Add("PUT", "/v1/procedures/m", "", counterCode)
	backend := newFake(f)
	s, first := New(Config{Backend: backend, Self: 1}), backend.Atlas()
	f.Fuzz(func(t *testing.T, method, path, headers, body string) {
		var runs [2][]*object.Operation
		for i := range runs {
			backend.atlas.Store(first)
			backend.ops, backend.commands = nil, nil
			clear(backend.receipts)
			clear(backend.values)
			var c tape
			c.in.WriteString(request(method+" "+path, headers, body))
			c.play(s)
			checkAnswer(t, c.out.Bytes())
			runs[i] = backend.ops
		}
		for i, op := range runs[0] {
			checkOperation(t, op)
			if op.ID = runs[1][i].ID; op.Fingerprint() != runs[1][i].Fingerprint() {
				t.Fatalf("one request gave %+v and %+v", op, runs[1][i])
			}
		}
	})
}

func request(line, headers, body string) string {
	return head(line, headers+"Content-Length: "+string(fasthttp.AppendUint(nil, len(body)))) + body
}

func checkAnswer(t *testing.T, answer []byte) {
	header, body, _ := bytes.Cut(answer, []byte("\r\n\r\n"))
	line, _, _ := bytes.Cut(body, []byte("\n"))
	isJSON := bytes.Contains(header, []byte("json\r\n")) && bytes.HasPrefix(line, []byte("{"))
	if bytes.HasPrefix(header, []byte("HTTP/1.1 500")) || isJSON && !json.Valid(line) {
		t.Fatalf("the answer is %s", answer)
	}
}

func checkOperation(t *testing.T, op *object.Operation) {
	distinct := slices.Compact(slices.Sorted(slices.Values(op.Keys)))
	if len(op.Keys) == 0 || len(op.Keys) > object.MaxKeys || len(distinct) != len(op.Keys) || int(op.Writes) > len(op.Keys) {
		t.Fatalf("the keys are %q with %d writes", op.Keys, op.Writes)
	}
	for _, key := range op.Keys {
		_, err := object.ParseKey(string(key))
		must(t, err)
	}
	if op.Call != nil {
		checkCompact(t, op.Call.Args)
		return
	}
	for _, put := range op.Txn.Put {
		if checkCompact(t, put.Value); put.Key >= op.Writes {
			t.Fatalf("key %d is put, and only %d may be", put.Key, op.Writes)
		}
	}
}

func checkCompact(t *testing.T, value []byte) {
	var compact bytes.Buffer
	if len(value) > 0 && (json.Compact(&compact, value) != nil || !bytes.Equal(compact.Bytes(), value) || string(value) == "null") {
		t.Fatalf("%q is not a compact value", value)
	}
}

// instant is a core that costs nothing.
type instant struct {
	*fake
	answer node.Answer
}

func (i instant) Submit(*object.Operation, time.Duration) node.Answer     { return i.answer }
func (i instant) Read(object.Key, node.Reader, time.Duration) node.Answer { return i.answer }

// BenchmarkRequest measures HTTP and the API, without the network or the core.
func BenchmarkRequest(b *testing.B) {
	s := New(Config{Backend: instant{newFake(b), node.Answer{Outcome: object.Outcome{
		Result: []byte(`{"free":812}`), Versions: []object.Version{7, 188}, Got: []object.Value{{Version: 7, JSON: []byte(`{"holds":[]}`)}},
	}}}})
	for name, text := range map[string]string{
		"get": head("GET /v1/objects/cart/81f2@osaka"),
		"call": request("POST /v1/call/shop.hold", "Idempotency-Key: 0190a6e0-7b1c-7abc-8def-0123456789ab\r\n",
			`{"write":["cart/81f2@osaka","block/1/3@osaka"],"args":{"seats":2}}`),
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var c tape
			for b.Loop() {
				c.in.WriteString(text)
				c.out.Reset()
				c.play(s)
			}
			if !bytes.HasPrefix(c.out.Bytes(), []byte("HTTP/1.1 200")) {
				b.Fatal(c.out.String())
			}
		})
	}
}
