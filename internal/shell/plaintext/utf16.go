package plaintext

import (
	"encoding/binary"
	"errors"
	"unicode"
	"unicode/utf16"

	"golang.org/x/text/transform"
)

// ErrDamaged is for UTF-16 that no text can have been saved as.
var ErrDamaged = errors.New("the text is UTF-16, and has half of a character")

var byteOrders = map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}

// wholeUTF16 passes bytes on unchanged, and fails where the library's decoder would put U+FFFD. That has no strict mode.
type wholeUTF16 struct {
	begun bool
	order binary.ByteOrder // nil for any other text
}

func (w *wholeUTF16) Reset() { *w = wholeUTF16{} }

func (w *wholeUTF16) Transform(dst, src []byte, atEOF bool) (nDst, nSrc int, err error) {
	if !w.begun && len(src) < 2 && !atEOF {
		return 0, 0, transform.ErrShortSrc
	}
	if !w.begun {
		*w = wholeUTF16{true, byteOrders[string(src[:min(2, len(src))])]}
	}
	n, fits := copy(dst, src), len(src) <= len(dst)
	if w.order != nil {
		n, err = w.span(src[:n], atEOF && fits)
	}
	if !fits && !errors.Is(err, ErrDamaged) {
		err = transform.ErrShortDst
	}
	return n, n, err
}

// span counts the bytes of the whole characters at the start.
func (w *wholeUTF16) span(src []byte, atEOF bool) (n int, err error) {
	unit := func(at int) rune { return rune(w.order.Uint16(src[at:])) }
	for n < len(src) {
		size := 2
		if n+size <= len(src) && utf16.IsSurrogate(unit(n)) {
			size = 4
		}
		switch short := n+size > len(src); {
		case short && !atEOF:
			return n, transform.ErrShortSrc
		case short, size == 4 && utf16.DecodeRune(unit(n), unit(n+2)) == unicode.ReplacementChar:
			return n, ErrDamaged
		}
		n += size
	}
	return n, nil
}
