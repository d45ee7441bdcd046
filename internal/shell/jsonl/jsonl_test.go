package jsonl_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/jsonl"
)

// Only Prompt gives a call its priority, and lets it run while memory is short.
func TestACallForZeroSecondsLaterIsStillOneAfterARestore(t *testing.T) {
	review := &object.FollowUp{
		ID: object.NewOpID(1000, 1, 2), Call: &object.Call{Module: "allot", Function: "review"},
		Keys: []object.Key{"event/0/block/0@osaka"}, Writes: 1, Allowance: object.FullAllowance, Prompt: true,
	}
	line, err := jsonl.Append(nil, &jsonl.Object{Restored: wire.Restored{Key: "~1@osaka", FollowUps: []*object.FollowUp{review}}})
	if err != nil {
		t.Fatal(err)
	}
	restored, err := jsonl.Parse(line)
	if err != nil {
		t.Fatal(err)
	}
	if !restored.FollowUps[0].Prompt {
		t.Errorf("it comes back as a timed call, from %s", line)
	}
}

func TestALineKeepsEveryFieldOfAFollowUp(t *testing.T) {
	followUps := []*object.FollowUp{{
		ID: object.NewOpID(1000, 1, 2), Call: &object.Call{Module: "shop", Function: "expire", Args: []byte("1")},
		Keys: []object.Key{"a", "b"}, Writes: 1, Caller: 9, ByUser: true, Allowance: 8, Prompt: true, Region: "seoul",
		Progress: object.Progress{Tries: 2, RetryAt: 8, Error: "oops", Failed: true, Asked: 30},
	}, {
		ID: object.NewOpID(1000, 3, 4), Message: &object.Message{Endpoint: "bank", Value: []byte("5")},
	}}
	for _, sample := range []any{*followUps[0], *followUps[0].Call, followUps[0].Progress, *followUps[1].Message} {
		for field, value := range reflect.ValueOf(sample).Fields() {
			// A call has no message, and a backup leaves out the module's version.
			if value.IsZero() && field.Name != "Message" && field.Name != "Module" {
				t.Errorf("a line must carry %T.%s, and this test set it", sample, field.Name)
			}
		}
	}
	line, err := jsonl.Append(nil, &jsonl.Object{Restored: wire.Restored{Key: "a", FollowUps: followUps}})
	if err != nil {
		t.Fatal(err)
	}
	if restored, err := jsonl.Parse(line); err != nil || !reflect.DeepEqual(restored.FollowUps, followUps) {
		t.Errorf("%s comes back otherwise: %v", line, err)
	}
}

func TestALineWithTooManyFollowUpsIsRefused(t *testing.T) {
	o := &jsonl.Object{Restored: wire.Restored{Key: "a"}}
	for n := range uint64(jsonl.MaxFollowUps + 1) {
		o.FollowUps = append(o.FollowUps, &object.FollowUp{ID: object.NewOpID(1000, n, n), Message: &object.Message{Endpoint: "bank", Value: []byte("5")}})
	}
	line, err := jsonl.Append(nil, o)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := jsonl.Parse(line); err == nil || !strings.Contains(err.Error(), "spread them") {
		t.Error(err)
	}
}
