package check

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"fletchaudit/record"
)

const never = time.Duration(math.MaxInt64)

// An object is a key's state in an answer. Value is nil if the answer does not show it.
type object struct {
	Version uint64
	Value   json.RawMessage
}

// A change is what an event left in a key: version 0 if it deleted it, and a nil value if it is the shop's.
type change = object

// An event is an operation that ran, at some instant from start to end.
type event struct {
	op         *record.Op
	node       int // its place in checker.events
	start, end time.Duration
	rejected   bool
	saw        map[string]object // lacks the keys that it wrote blindly
	wrote      map[string]change
	result     result
}

// A result is what a procedure returned: Code and Saw from the audit's, Total and Lines from the shop's.
type result struct {
	Code  int
	Saw   map[string]object
	Total int
	Lines []struct {
		Block string
		Seats []int
	}
}

type answer struct {
	object
	Objects  map[string]object
	Versions map[string]uint64
	Result   json.RawMessage
}

func (e *event) String() string {
	end := "unheard"
	if e.end != never {
		end = e.end.String()
	}
	return fmt.Sprintf("op %d (%s %s, %v to %s)", e.op.N, e.op.Kind, e.op.Name, e.start, end)
}

// canonical spells equal JSON values alike, and keeps numbers exact.
func canonical(text json.RawMessage) string {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	if decoder.Decode(&value) != nil {
		return string(text)
	}
	sorted, _ := json.Marshal(value)
	return string(sorted)
}

func keysOf(r record.Request) []string {
	keys := slices.Concat(r.Get, r.Delete, r.Write, r.Read)
	keys = slices.AppendSeq(slices.AppendSeq(keys, maps.Keys(r.If)), maps.Keys(r.Put))
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (c *checker) newEvent(op *record.Op, end time.Duration) *event {
	start, _ := op.Start()
	e := &event{op: op, node: len(c.events), start: start, end: end, saw: map[string]object{}, wrote: map[string]change{}}
	c.events = append(c.events, e)
	c.Counts["operations checked"]++
	return e
}

func (c *checker) answered(op *record.Op, a *record.Attempt) {
	var body answer
	err := json.Unmarshal(a.Body, &body)
	if op.Kind != record.Txn && op.Kind != record.Call && a.Outcome == record.OK {
		body.Versions, body.Objects = map[string]uint64{op.Name: body.Version}, map[string]object{op.Name: body.object}
	}
	if err != nil || !slices.Equal(slices.Sorted(maps.Keys(body.Versions)), keysOf(op.Request)) {
		c.Broke(Protocol, "op %d: the answer does not have each key's version: %s", op.N, a.Body)
		return
	}
	e := c.newEvent(op, a.Done)
	switch {
	case a.Outcome == record.Rejected:
		e.rejected = true
	case op.Name == "shop.checkout":
		c.shopCall(e, body)
	case op.Kind == record.Call:
		c.auditCall(e, body.Result, body.Versions)
	default:
		c.txn(e, body)
	}
	c.versions(e, body.Versions)
}

// versions holds what an event saw against the versions that it reported for afterwards.
func (c *checker) versions(e *event, after map[string]uint64) {
	for key, version := range after {
		before, known := e.saw[key]
		written, wrote := e.wrote[key]
		switch {
		case !wrote && !known:
			e.saw[key] = object{Version: version}
		case !wrote && before.Version != version, wrote && written.Version != version,
			wrote && version != 0 && before.Version != 0 && version != before.Version+1:
			c.Broke(Once, "%v took %s from version %d to %d", e, key, before.Version, version)
		case written.Value != nil && version == 0:
			c.Broke(Meaning, "%v wrote %s, but calls it absent", e, key)
		}
	}
}

func (c *checker) txn(e *event, body answer) {
	request := e.op.Request
	for _, key := range request.Get {
		got, ok := body.Objects[key]
		if !ok || got.Version != 0 && got.Value == nil {
			c.Broke(Protocol, "%v did not get %s", e, key)
		}
		e.saw[key] = got
	}
	for key, version := range request.If {
		if got, ok := e.saw[key]; !ok {
			e.saw[key] = object{Version: version}
		} else if got.Version != version {
			c.Broke(Meaning, "%v asked for %s at version %d, and went ahead at %d", e, key, version, got.Version)
		}
	}
	for key, value := range request.Put {
		e.wrote[key] = change{body.Versions[key], value}
	}
	for _, key := range request.Delete {
		e.wrote[key] = change{}
	}
}

func (c *checker) shopCall(e *event, body answer) {
	if err := json.Unmarshal(body.Result, &e.result); err != nil {
		c.Broke(Protocol, "%v: %v", e, err)
	}
	for _, key := range e.op.Request.Write {
		e.saw[key], e.wrote[key] = object{Version: body.Versions[key] - 1}, change{Version: body.Versions[key]}
	}
}

func (c *checker) auditCall(e *event, text json.RawMessage, after map[string]uint64) {
	if err := json.Unmarshal(text, &e.result); err != nil || len(e.result.Saw) != len(keysOf(e.op.Request)) {
		c.Broke(Protocol, "%v returned %s", e, text)
		return
	}
	e.saw = e.result.Saw
	writes, ok := model(e.op, func(key string) json.RawMessage { return e.saw[key].Value })
	if !ok {
		c.Broke(Meaning, "%v should have been rejected: %s", e, text)
	}
	for key, value := range writes {
		e.wrote[key] = change{}
		if value != nil {
			e.wrote[key] = change{after[key], value.JSON()}
		}
	}
	if key := e.op.Witness(); key != "" {
		e.wrote[key] = change{after[key], text}
	}
}

// recovered rebuilds the answer that nobody heard, from the result in the call's witness.
func (c *checker) recovered(op *record.Op, witness object) {
	var stored result
	_ = json.Unmarshal(witness.Value, &stored) // auditCall reports what is malformed.
	after := map[string]uint64{}
	for _, key := range op.Request.Write {
		after[key] = stored.Saw[key].Version + 1
	}
	after[op.Witness()] = witness.Version
	c.auditCall(c.newEvent(op, never), witness.Value, after)
}
