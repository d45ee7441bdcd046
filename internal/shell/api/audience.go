package api

import "slices"

// audience is the streams of one topic. A stadium's crowd is in hundreds of them, so each takes a word
// for a stream, and no time to find one that leaves.
//
// Invariant: size streams have not ended, and no more than as many have.
type audience struct {
	streams []*stream
	size    int
}

func (a *audience) add(s *stream) {
	a.streams = append(a.streams, s)
	a.size++
}

// lose must follow the end of one of its streams.
func (a *audience) lose() {
	a.size--
	if len(a.streams) > 2*a.size {
		a.streams = slices.Clone(slices.DeleteFunc(a.streams, func(s *stream) bool { return s.ended }))
	}
}
