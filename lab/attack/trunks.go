package attack

import (
	"bufio"
	"context"
	"io"
	"net"

	"golang.org/x/net/http2"

	"github.com/halden-market/fletch/internal/shell/api/h2"
)

// These attacks send the first proxy frames of HTTP/2 as fast as it takes them.
func init() {
	read := func(f *http2.Framer, id uint32, token string) {
		var block []byte
		for _, field := range [][2]string{{":method", "GET"}, {":path", "/v1/objects/" + Prefix + "a@osaka"}, {":authority", "fletch"}, {"authorization", "Bearer " + token}} {
			block = h2.AppendField(block, []byte(field[0]), []byte(field[1]))
		}
		_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true, EndStream: true})
	}
	register(
		framing("trunk-pings", "pings", func(f *http2.Framer, _ uint32, _ *Target) { _ = f.WritePing(false, [8]byte{}) }),
		framing("trunk-unauthorized", "reads with a wrong token", func(f *http2.Framer, id uint32, _ *Target) { read(f, id, "wrong") }),
		framing("trunk-resets", "reads with a wrong token, and reset each", func(f *http2.Framer, id uint32, _ *Target) {
			read(f, id, "wrong")
			_ = f.WriteRSTStream(id, http2.ErrCodeCancel)
		}),
		framing("trunk-reads", "reads", func(f *http2.Framer, id uint32, t *Target) { read(f, id, t.Token) }),
	)
}

func framing(name, what string, write func(f *http2.Framer, id uint32, t *Target)) Attack {
	return Attack{Name: name, About: "SIZE connections of HTTP/2 send " + what, Size: 32, Run: func(ctx context.Context, t *Target) error {
		return connect(ctx, t, func(c net.Conn, _ int) {
			go func() {
				out := bufio.NewWriter(c)
				_, err := io.WriteString(out, h2.Preface)
				for f, id := http2.NewFramer(out, nil), uint32(1); err == nil; id += 2 {
					write(f, id, t)
					_, err = out.Write(nil) // which tells of an earlier failure
				}
			}()
			for f := http2.NewFramer(nil, bufio.NewReader(c)); ; {
				frame, err := f.ReadFrame()
				if err != nil {
					return
				}
				t.Count(frame.Header().Type.String(), 1)
			}
		})
	}}
}
