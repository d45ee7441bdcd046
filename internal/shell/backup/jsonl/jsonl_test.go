package jsonl_test

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/backup/jsonl"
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
