package h2

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The pseudo-headers that a request may have.
const (
	method = iota
	path
	authority
)

var pseudoHeaders = [...]string{method: ":method", path: ":path", authority: ":authority", ":scheme", ":protocol"}

// lengthLine is room for what finish adds to a head.
const lengthLine = len("Content-Length: 1000000\r\n\r\n")

// head turns header blocks into the lines of HTTP/1.1, a field at a time. The framer's own way makes a list of
// them first and checks each byte, which took a third of a refusal. Here it is enough that no field can pass for two,
// since the parser of those lines checks the rest.
type head struct {
	decoder *hpack.Decoder
	most    int
	block
}

// block is what is known of the latest header block.
type block struct {
	pseudo    [len(pseudoHeaders)]string
	given     [len(pseudoHeaders)]bool
	regular   bool   // such a field has come
	lines     []byte // of those
	announced int    // its Content-Length, or -1
	// Once either is set, the rest of the block only goes to the decoder's table.
	malformed, tooLarge bool
}

func newHead(most int) *head {
	h := &head{most: most - lengthLine}
	h.decoder = hpack.NewDecoder(4096, h.take)
	h.decoder.SetMaxStringLength(InputBytes)
	return h
}

// fragment is a frame with a part of a header block.
type fragment interface {
	HeaderBlockFragment() []byte
	HeadersEnded() bool
}

// read decodes a whole block. An error must end the connection: the two
// tables of headers may now differ, and a request could be given the token of another.
func (h *head) read(part fragment, framer *http2.Framer) error {
	h.block = block{lines: h.lines[:0], announced: -1}
	h.decoder.SetEmitEnabled(true)
	for {
		if _, err := h.decoder.Write(part.HeaderBlockFragment()); err != nil || part.HeadersEnded() {
			if err != nil || h.decoder.Close() != nil {
				return http2.ConnectionError(http2.ErrCodeCompression)
			}
			return nil
		}
		next, err := framer.ReadFrame()
		if err != nil {
			return err
		}
		part = next.(*http2.ContinuationFrame) // the framer lets no other follow
	}
}

func (h *head) take(field hpack.HeaderField) {
	switch {
	case len(h.lines)+len(field.Name)+len(field.Value) > h.most:
		h.tooLarge = true
	case field.IsPseudo():
		h.malformed = !h.takePseudo(field)
	default:
		h.malformed = !h.takeRegular(field)
	}
	h.decoder.SetEmitEnabled(!h.malformed && !h.tooLarge)
}

func (h *head) takePseudo(field hpack.HeaderField) (wellFormed bool) {
	i := slices.Index(pseudoHeaders[:], field.Name)
	if i < 0 || h.given[i] || h.regular {
		return false
	}
	h.pseudo[i], h.given[i] = field.Value, true
	return httpguts.ValidHeaderFieldValue(field.Value)
}

func (h *head) takeRegular(field hpack.HeaderField) (wellFormed bool) {
	h.regular = true
	switch field.Name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return false
	case "content-length":
		length, err := strconv.ParseUint(field.Value, 10, 31)
		first := h.announced < 0
		h.announced = int(length)
		return err == nil && first
	case "host":
		if h.pseudo[authority] != "" {
			return true
		}
	}
	h.lines = append(append(append(append(h.lines, field.Name...), ": "...), field.Value...), "\r\n"...)
	return isName(field.Name) && !strings.Contains(field.Value, "\n") && !strings.Contains(field.Value, "\r") && !strings.Contains(field.Value, "\x00")
}

func isName(name string) bool {
	for _, c := range []byte(name) {
		if 'A' <= c && c <= 'Z' || !httpguts.IsTokenRune(rune(c)) {
			return false
		}
	}
	return name != ""
}

// asksSomething reports whether it has a request's first line. Of one that is too large, that may be what has been left out.
func (h *head) asksSomething() bool {
	target := h.pseudo[path]
	return h.tooLarge || httpguts.ValidHeaderFieldName(h.pseudo[method]) && target != "" && !strings.ContainsAny(target, " \t")
}

// appendTo writes all of a request's head but its length, or only its method if it is too large.
func (h *head) appendTo(text []byte) (_ []byte, whole bool) {
	text = append(append(text, h.pseudo[method]...), ' ')
	afterMethod := len(text)
	text = append(append(text, h.pseudo[path]...), " HTTP/1.1\r\n"...)
	if host := h.pseudo[authority]; host != "" {
		text = append(append(append(text, "Host: "...), host...), "\r\n"...)
	}
	if h.tooLarge || len(text)+len(h.lines) > h.most {
		return text[:afterMethod], false
	}
	return append(text, h.lines...), true
}
