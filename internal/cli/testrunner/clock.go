package testrunner

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/offline"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

const (
	// maxFollowUps ends an advance in which calls for 0 seconds later follow each other for ever.
	maxFollowUps = 100_000
	// endOfTime is the start of the year 9000, which leaves room for any follow-up's date to be written in JSON.
	endOfTime = object.Millis(221_845_392_000_000)
)

// amount unpacks a number that is not negative.
type amount float64

func (n *amount) Unpack(v starlark.Value) error {
	f, isNumber := starlark.AsFloat(v)
	if !isNumber || f < 0 || math.IsNaN(f) {
		return fmt.Errorf("got %s, want a number from 0 up", v)
	}
	*n = amount(f)
	return nil
}

func (t *test) advance(a arguments) (starlark.Value, error) {
	var seconds, minutes, hours, days amount
	if err := a.unpack("seconds?", &seconds, "minutes?", &minutes, "hours?", &hours, "days?", &days); err != nil {
		return nil, err
	}
	delay := math.Round(1000 * float64(seconds+60*(minutes+60*(hours+24*days))))
	if delay >= float64(endOfTime-t.cluster.Now) {
		return nil, errors.New("t.advance: the clock ends before the year 9000")
	}
	until := t.cluster.Now + object.Millis(delay)
	for range maxFollowUps + 1 {
		ran, err := t.runNext(until)
		if err != nil {
			return nil, err
		}
		if ran == nil {
			t.cluster.Now = until
			return starlark.None, nil
		}
	}
	return nil, &failure{
		message: fmt.Sprintf("t.advance: over %d follow-ups have run, and more are due", maxFollowUps),
		hint:    "if they do not schedule each other for ever, advance in several steps",
	}
}

func (t *test) step(a arguments) (starlark.Value, error) {
	if err := a.unpack(); err != nil {
		return nil, err
	}
	ran, err := t.runNext(t.cluster.Now)
	if ran == nil || err != nil {
		return starlark.None, err
	}
	return t.describe(*ran)
}

// runNext returns the follow-up that has run, if one was due. One that a cluster would keep as failed fails the test.
func (t *test) runNext(until object.Millis) (*client.FollowUp, error) {
	if err := t.ctx.Err(); err != nil {
		return nil, err
	}
	f, answer := t.cluster.RunNext(until, t.draw)
	if f == nil {
		return nil, nil
	}
	ran := operations.DescribeFollowUp(f)
	c := t.record(offline.Request{Procedure: ran.Procedure, Write: ran.Write, Read: ran.Read, Args: ran.Args, Scheduled: true}, answer)
	if c.outcome() == faulty {
		return nil, unexpected(c, "")
	}
	return &ran, t.checkDeployed(ran.Procedure)
}

func (t *test) setTime(a arguments) (starlark.Value, error) {
	var when starlark.Value
	if err := a.unpack("time", &when); err != nil {
		return nil, err
	}
	var now int64
	err := starlark.AsInt(when, &now)
	if text, isText := starlark.AsString(when); isText {
		var parsed time.Time
		parsed, err = time.Parse(time.RFC3339, text)
		now = parsed.UnixMilli()
	}
	if err != nil || now < 0 || object.Millis(now) >= endOfTime {
		return nil, fmt.Errorf(`t.set_time takes milliseconds since 1970, or a time like "2030-06-01T10:00:00Z", before the year 9000; not %s`, when)
	}
	t.cluster.Now = object.Millis(now)
	return starlark.None, nil
}

func (t *test) pending(a arguments) (starlark.Value, error) {
	if err := a.unpack(); err != nil {
		return nil, err
	}
	var calls []starlark.Value
	for _, f := range t.cluster.Pending() {
		described, err := t.describe(operations.DescribeFollowUp(f))
		if err != nil {
			return nil, err
		}
		calls = append(calls, described)
	}
	return starlark.NewList(calls), nil
}

func (t *test) describe(f client.FollowUp) (starlark.Value, error) {
	text, err := json.Marshal(struct {
		ID        string          `json:"id"`
		Due       int64           `json:"due"`
		Procedure string          `json:"procedure"`
		Write     []string        `json:"write"`
		Read      []string        `json:"read"`
		Args      json.RawMessage `json:"args"`
	}{f.ID, f.Due.UnixMilli(), f.Procedure, append([]string{}, f.Write...), append([]string{}, f.Read...), f.Args})
	if err != nil {
		return nil, err
	}
	return decode(t.thread, text)
}

func (t *test) sent(a arguments) (starlark.Value, error) {
	var endpoint string
	if err := a.unpack("endpoint", &endpoint); err != nil {
		return nil, err
	}
	var values []starlark.Value
	for _, message := range t.cluster.Messages() {
		if message.Endpoint != endpoint {
			continue
		}
		value, err := decode(t.thread, message.Value)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return starlark.NewList(values), nil
}
