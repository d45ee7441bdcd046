// Package patch says in a few bytes how one value differs from another.
//
// A patch is a count of edits, and the edits. Each has the number of old bytes to keep, then twice the number of
// bytes to add, and those bytes. They replace as many old ones, unless 1 is added to that second number: then
// the number to drop comes before them. What follows the last edit is kept.
//
// A patch between two lines of UTF-8 is such a line too, so that it fits in a server-sent event. Clients apply
// these patches, so openapi.yaml promises the format. Making one takes time in proportion to the values.
package patch

import (
	"bytes"
	"unicode/utf8"

	"github.com/halden-market/fletch/internal/core/shelf"
)

// A number has digits in base 47, the highest first. They count from '!', and the last from 'P'.
const (
	base      = 47
	zero      = '!'
	finalZero = zero + base
)

// AppendNumber appends a number as patches write it.
func AppendNumber(b []byte, n uint64) []byte {
	if n >= base {
		b = appendDigits(b, n/base)
	}
	return append(b, finalZero+byte(n%base))
}

func appendDigits(b []byte, n uint64) []byte {
	if n >= base {
		b = appendDigits(b, n/base)
	}
	return append(b, zero+byte(n%base))
}

type edit struct {
	keep, drop int
	add        []byte
}

// Append appends the patch that makes one value of another.
func Append(b, from, to []byte) []byte {
	edits := diff(make([]edit, 0, 8), from, to)
	b = AppendNumber(b, uint64(len(edits)))
	for _, e := range edits {
		b = AppendNumber(b, uint64(e.keep))
		if e.drop == len(e.add) {
			b = AppendNumber(b, 2*uint64(len(e.add)))
		} else {
			b = AppendNumber(AppendNumber(b, 2*uint64(len(e.add))+1), uint64(e.drop))
		}
		b = append(b, e.add...)
	}
	return b
}

// diff is greedy: after each difference it goes on from the nearest place at which the values agree again.
func diff(edits []edit, from, to []byte) []edit {
	tail := shelf.CommonTail(from, to)
	for !beginsRune(to, len(to)-tail) {
		tail--
	}
	from, to = from[:len(from)-tail], to[:len(to)-tail]
	s := search{effort: effortPerByte * (len(from) + len(to))}
	for len(from)+len(to) > 0 {
		keep := shelf.CommonHead(from, to)
		for keep > 0 && !beginsRune(to, keep) {
			keep--
		}
		from, to = from[keep:], to[keep:]
		drop, add := s.rejoin(from, to)
		edits = append(edits, edit{keep, drop, to[:add]})
		from, to = from[drop:], to[add:]
	}
	return edits
}

const (
	// Most differences are a few digits. Values agree again if nearMatch bytes do, within near bytes.
	near, nearMatch = 8, 4
	// Further off it takes farMatch bytes, since JSON repeats itself.
	farMatch = 12
	// effortPerByte bounds the bytes that are searched for those.
	effortPerByte = 8
)

// search has what is left of the effort that one patch may take.
type search struct{ effort int }

// rejoin finds how much to skip of two values that begin differently, so that they agree again. That may be all of both, and is never nothing.
func (s *search) rejoin(from, to []byte) (drop, add int) {
	agree := func(i, j int) bool {
		return i+nearMatch <= len(from) && j+nearMatch <= len(to) && [nearMatch]byte(from[i:]) == [nearMatch]byte(to[j:]) && beginsRune(to, j)
	}
	for most := 1; most <= near; most++ {
		for other := most; other >= 0; other-- { // alike first, or a run of one digit would look shifted
			if agree(most, other) {
				return most, other
			} else if agree(other, most) {
				return other, most
			}
		}
	}
	for add = 0; add+farMatch <= len(to) && s.effort > 0; add = max(2*add, near) {
		// An unlimited search could take a later part that looks the same, and drop all in between.
		within := from[:min(len(from), 4*(add+farMatch))]
		s.effort -= len(within)
		if drop = bytes.Index(within, to[add:add+farMatch]); drop < 0 {
			continue
		}
		if bytes.HasPrefix(from[min(add, len(from)):], to[add:add+farMatch]) {
			drop = add
		}
		back := shelf.CommonTail(from[:drop], to[:add])
		for !beginsRune(to, add-back) && back > -utf8.UTFMax {
			back--
		}
		if drop+add > 2*back {
			return drop - back, add - back
		}
	}
	return len(from), len(to)
}

func beginsRune(text []byte, at int) bool { return at == len(text) || utf8.RuneStart(text[at]) }
