package load

import (
	"encoding/json"

	"promisecheck/record"
)

// states turns a stream's events into whole states, as openapi.yaml describes.
type states struct {
	keys []string // in the order of the query, without repeats
	last map[string]spelled
}

// spelled is a state with its value's text as the stream gave it.
type spelled struct {
	Key     string
	Version int64
	Value   json.RawMessage
}

// take returns the events that one stands for. A change that does not fit gives a state that nobody has written.
func (s *states) take(kind, data string) (events []record.Event) {
	if kind != "changes" {
		var state spelled
		_ = json.Unmarshal([]byte(data), &state)
		return []record.Event{s.event(kind, state)}
	}
	patch := patchText{rest: data}
	for place := 0; patch.rest != ""; place++ {
		place += patch.number()
		state := s.last[s.keys[min(place, len(s.keys)-1)]]
		state.Version += int64(patch.number())
		state.Value = patch.apply(string(state.Value))
		if patch.misfit || place >= len(s.keys) || state.Key == "" {
			return append(events, s.event("object", spelled{Key: s.keys[0], Version: -1}))
		}
		e := s.event("object", state)
		e.Patched = true
		events = append(events, e)
	}
	return events
}

func (s *states) event(kind string, state spelled) record.Event {
	e := record.Event{Kind: kind, Key: state.Key}
	if kind == "object" {
		s.last[state.Key], e.Version = state, state.Version
		_ = json.Unmarshal(state.Value, &e.Value)
	}
	return e
}

type patchText struct {
	rest   string
	misfit bool
}

func (p *patchText) number() (n int) {
	for p.rest != "" {
		digit := p.cut(&p.rest, 1)[0]
		if digit >= 'P' {
			return 47*n + int(digit-'P')
		}
		n = 47*n + int(digit-'!')
	}
	p.misfit = true
	return 0
}

func (p *patchText) cut(text *string, n int) (first string) {
	if n < 0 || n > len(*text) {
		p.misfit, n = true, len(*text)
	}
	first, *text = (*text)[:n], (*text)[n:]
	return first
}

func (p *patchText) apply(old string) (value []byte) {
	for edits := p.number(); edits > 0 && !p.misfit; edits-- {
		value = append(value, p.cut(&old, p.number())...)
		twice := p.number()
		replaced := twice / 2
		if twice%2 == 1 {
			replaced = p.number()
		}
		p.cut(&old, replaced)
		value = append(value, p.cut(&p.rest, twice/2)...)
	}
	return append(value, old...)
}
