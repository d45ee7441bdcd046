package api

import (
	"bytes"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/h2"
)

// BenchmarkRefusalOnATrunk has 20,000 users take turns at a full gate, without the network. A third of their requests are calls.
func BenchmarkRefusalOnATrunk(b *testing.B) {
	const users, together = 20_000, 32
	h := start(b, Config{})
	s, l := h.server, h.login(admin.MaxLimit, 0)
	heads, bodies := make([][]byte, users), make([][]byte, users)
	for i := range heads {
		sub := fmt.Sprint("user-", i)
		token := l.token(sub)
		h.send("GET /v1/caller", "", "Authorization: Bearer "+token)
		fields := []string{":method GET", ":path /v1/objects/wallet/" + sub}
		if i%3 == 0 {
			bodies[i] = []byte(`{"write":["wallet/` + sub + `"]}`)
			fields = []string{":method POST", ":path /v1/call/wallet.add"}
		}
		fields = append(fields, ":scheme https", "host 127.0.0.1:7070", "fletch-sent 1800000000000", "authorization Bearer "+token)
		if bodies[i] != nil {
			id := object.NewOpID(object.Millis(time.Now().UnixMilli()), uint64(i), 2)
			fields = append(fields, "idempotency-key "+id.String(), "fletch-no-resend 127.0.0.1:7070", "content-type application/json")
		}
		for _, field := range fields {
			name, value, _ := strings.Cut(field, " ")
			heads[i] = h2.AppendField(heads[i], []byte(name), []byte(value))
		}
	}
	var socket tape
	t := s.newTrunk(s.reception.newConn(&socket, netip.Prefix{}))
	t.conn.Socket.StopTiming()
	input := bytes.NewBufferString(h2.Preface)
	framer := http2.NewFramer(input, nil)
	_ = framer.WriteWindowUpdate(0, 1<<31-1<<17)
	s.gate.Fill()
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		id, body := uint32(2*i+1), bodies[i%users]
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: heads[i%users], EndHeaders: true, EndStream: body == nil})
		if body != nil {
			_ = framer.WriteData(id, true, body)
		}
		if i%together == together-1 {
			socket.out.Reset()
			t.input = append(t.input, input.Bytes()...)
			input.Reset()
			t.Take(new(admit.Visit)) // which has been unread for so long that all are refused
			must(b, <-t.stepped)
			s.crew.CatchUp()
		}
	}
	if b.N > together && !bytes.Contains(socket.out.Bytes(), []byte(admit.GateFull)) {
		b.Fatalf("%q", socket.out.Bytes())
	}
}
