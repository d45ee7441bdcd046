package h2

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// peer is a connection's client, and its host.
type peer struct {
	*http2.Framer
	conn          *Conn
	input, output bytes.Buffer
	granted       int
}

func (p *peer) Grant() *Stream   { p.granted++; return new(Stream) }
func (p *peer) TakeBack(*Stream) { p.granted-- }

func newPeer() *peer {
	p := new(peer)
	p.Framer, p.conn = http2.NewFramer(&p.input, &p.output), NewConn(p, 200, 10)
	p.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	p.input.WriteString(Preface)
	p.conn.Output()
	return p
}

func (p *peer) head(id uint32, ends bool, path string, more ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk(append([]string{":method", "PUT", ":path", path, ":authority", "x"}, more...), 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	half := block.Len() / 2
	_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes()[:half], EndStream: ends})
	_ = p.WriteContinuation(id, true, block.Bytes()[half:])
}

// feed passes on what has been written, one byte more at a time.
func (p *peer) feed() (requests []*Stream, err error) {
	var input []byte
	for _, b := range p.input.Next(p.input.Len()) {
		var s *Stream
		if s, input, err = p.conn.Next(append(input, b)); err != nil {
			return requests, err
		} else if s != nil {
			requests = append(requests, s)
		}
	}
	return requests, nil
}

// hear describes the output.
func (p *peer) hear() string {
	var told []string
	p.output.Write(p.conn.Output())
	for p.output.Len() > 0 {
		switch frame, err := p.ReadFrame(); f := frame.(type) {
		case nil:
			return err.Error()
		case *http2.MetaHeadersFrame:
			for _, field := range f.Fields {
				told = append(told, field.Name+"="+field.Value)
			}
		case *http2.DataFrame:
			told = append(told, fmt.Sprint(string(f.Data()), " ", f.StreamEnded()))
		case *http2.RSTStreamFrame:
			told = append(told, f.ErrCode.String())
		}
	}
	return strings.Join(told, ", ")
}

func (p *peer) expect(t *testing.T, want string) {
	t.Helper()
	if got := p.hear(); got != want {
		t.Errorf("heard %q, and not %q", got, want)
	}
}

func TestARequestIsPassedOnOnlyIfItCanMeanOneThing(t *testing.T) {
	for _, c := range []struct {
		path    string
		headers []string
		want    string
	}{
		{"/a", []string{"host", "y", "via", "b"}, "PUT /a HTTP/1.1\r\nHost: x\r\nvia: b\r\nContent-Length: 2\r\n\r\n12"},
		{"/a", []string{"content-length", "2"}, "PUT /a HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n12"},
		{"/a", []string{"content-length", "1"}, ""},
		{"/a", []string{"content-length", "+2"}, ""},
		{"/a", []string{"content-length", "2", "content-length", "2"}, ""},
		{"/a", []string{"transfer-encoding", "chunked"}, ""},
		{"/a HTTP/1.0", nil, ""},
		{"", nil, ""},
		{"/a", []string{"via", "b\r\nIf-Match: 1"}, ""},
		{"/a", []string{"a: b", "c"}, ""},
		{"/a", []string{"via", "b\nIf-Match: 1"}, ""},
		{"/a", []string{"via", "b\rIf-Match: 1"}, ""},
		{"/a", []string{"via", "b\x00"}, ""},
		{"/a\r\nIf-Match:1", nil, ""},
		{"/a", []string{"Transfer-Encoding", "chunked"}, ""},
		{"/a", []string{"", "b"}, ""},
		{"/a", []string{":path", "/b"}, ""},
		{"/a", []string{":status", "200"}, ""},
		{"/a", []string{"via", "b", ":scheme", "https"}, ""},
	} {
		p, got := newPeer(), ""
		p.head(1, false, c.path, c.headers...)
		_ = p.WriteData(1, true, []byte("12"))
		requests, _ := p.feed()
		for _, s := range requests {
			text, _ := s.Request()
			got = string(text)
		}
		if got != c.want || p.granted != len(requests) {
			t.Errorf("%q %q became %q, and %d streams are in use", c.path, c.headers, got, p.granted)
		}
	}
}

func TestAnAnswerKeepsToBothWindows(t *testing.T) {
	p := newPeer()
	_ = p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	p.head(1, true, "/")
	requests, _ := p.feed()
	p.conn.window = 3
	long := strings.Repeat("x", 300)
	p.conn.Answer(requests[0], 429, []byte("HTTP/1.1 429 No\r\nRetry-After: 1\r\nConnection: close\r\nLong: "+long+"\r\n\r\n"), []byte("abcde"))
	p.expect(t, ":status=429, retry-after=1, long="+long+", ab false")
	for _, step := range []struct {
		id   uint32
		want string
	}{{1, "c false"}, {0, "de true"}} {
		_ = p.WriteWindowUpdate(step.id, 100)
		_, _ = p.feed()
		p.expect(t, step.want)
	}
	if p.granted != 0 {
		t.Error("its stream is still in use")
	}
}

func TestResetsMakeNoRoomForMoreRequests(t *testing.T) {
	p := newPeer()
	for i := range uint32(mostGranted + 1) {
		p.head(2*i+1, true, "/")
		_ = p.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
	}
	requests, _ := p.feed()
	p.expect(t, "REFUSED_STREAM")
	for _, s := range requests {
		p.conn.Answer(s, 200, nil, []byte("1"))
	}
	if p.expect(t, ""); len(requests) != mostGranted || p.granted != 0 {
		t.Errorf("%d were passed on, and %d are in use", len(requests), p.granted)
	}
}

func TestALargeBodyIsAnsweredUnread(t *testing.T) {
	p := newPeer()
	p.head(1, false, "/")
	for range 3 {
		_ = p.WriteData(1, false, []byte("123456"))
	}
	requests, _ := p.feed()
	if _, whole := requests[0].Request(); whole || len(requests) != 1 {
		t.Fatal("it was taken")
	}
	p.conn.Answer(requests[0], 421, nil, []byte("no"))
	p.expect(t, ":status=421, no true, NO_ERROR")
}

func TestAClientThatMakesItKeepTooMuchIsCutOff(t *testing.T) {
	pings, block := newPeer(), newPeer()
	for range mostOutput {
		_ = pings.WritePing(false, [8]byte{})
	}
	_ = block.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
	for range 3 {
		_ = block.WriteContinuation(1, false, make([]byte, maxFrame))
	}
	for _, p := range []*peer{pings, block} {
		if _, err := p.feed(); err != http2.ConnectionError(http2.ErrCodeEnhanceYourCalm) {
			t.Errorf("it ended with %v", err)
		}
	}
}

func FuzzNoInputLosesAStream(f *testing.F) {
	seed := newPeer()
	seed.head(1, false, "/a", "content-length", "2")
	seed.head(3, true, "/b")
	_ = seed.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	_ = seed.WriteData(1, true, []byte("12"))
	_ = seed.WriteWindowUpdate(1, 1)
	_ = seed.WriteRSTStream(1, http2.ErrCodeCancel)
	f.Add(seed.input.Bytes()[len(Preface):])
	f.Fuzz(func(t *testing.T, input []byte) {
		p := newPeer()
		s, rest, _ := p.conn.Next(append([]byte(Preface), input...))
		for ; s != nil; s, rest, _ = p.conn.Next(rest) {
			p.conn.Answer(s, 200, nil, []byte("answer"))
		}
		p.conn.Output()
		if p.conn.Close(); p.granted != 0 {
			t.Errorf("%d streams are in use", p.granted)
		}
	})
}

func TestTheAnswerToHEADHasNoBody(t *testing.T) {
	p := newPeer()
	block := AppendField(AppendField(nil, []byte(":method"), []byte("HEAD")), []byte(":path"), []byte("/"))
	_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block, EndHeaders: true, EndStream: true})
	requests, _ := p.feed()
	p.conn.Answer(requests[0], 421, nil, []byte("no"))
	p.expect(t, ":status=421")
}

func TestAHeaderBlockThatIsSkippedEndsTheConnection(t *testing.T) {
	p := newPeer()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encode := func(token string) []byte {
		block.Reset()
		for _, field := range [][2]string{{":method", "GET"}, {":path", "/"}, {"authorization", token}} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		return block.Bytes()
	}
	const whole, tooMuchPadding = http2.FlagHeadersEndHeaders | http2.FlagHeadersEndStream, 255
	_ = p.WriteRawFrame(http2.FrameHeaders, whole, 1, encode("ann"))
	_ = p.WriteRawFrame(http2.FrameHeaders, whole|http2.FlagHeadersPadded, 3, append([]byte{tooMuchPadding}, encode("bob")...))
	_ = p.WriteRawFrame(http2.FrameHeaders, whole, 5, encode("bob"))
	if requests, err := p.feed(); err == nil || len(requests) != 1 {
		text, _ := requests[len(requests)-1].Request()
		t.Errorf("it ended with %v, and the last request was %q", err, text)
	}
}

func TestOnlyStreamsThatTheirClientHoldsUpAreCut(t *testing.T) {
	p := newPeer()
	_ = p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	p.head(1, false, "/unfinished")
	p.head(3, true, "/unheard")
	p.head(5, true, "/heard-slowly")
	p.head(7, true, "/served-slowly")
	requests, _ := p.feed()
	p.conn.Answer(requests[0], 200, nil, []byte("ab"))
	p.conn.Answer(requests[1], 200, nil, []byte("ab"))
	p.conn.CutStalled()
	_ = p.WriteData(1, false, []byte("1"))
	_ = p.WriteWindowUpdate(5, 1)
	_, _ = p.feed()
	p.expect(t, ":status=200, :status=200, a false")
	p.conn.CutStalled()
	if p.expect(t, "CANCEL, CANCEL"); p.conn.streams[5] == nil || requests[2].Abandoned() || p.granted != 2 {
		t.Errorf("these are left: %v", p.conn.streams)
	}
}
