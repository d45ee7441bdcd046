package operations

import (
	"time"

	"github.com/go-json-experiment/json"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
)

// DescribeFollowUp puts a follow-up into the words of the API.
func DescribeFollowUp(f *object.FollowUp) client.FollowUp {
	described := client.FollowUp{
		ID: f.ID.String(), Due: time.UnixMilli(int64(f.Due())).UTC(),
		Failed: f.Progress.Failed, Tries: int(f.Progress.Tries), Error: f.Progress.Error,
	}
	if f.Progress.Tries > 0 && f.Progress.RetryAt != 0 && !f.Progress.Failed {
		described.RetryAt = time.UnixMilli(int64(f.Progress.RetryAt)).UTC()
	}
	if f.Message != nil {
		described.Endpoint = f.Message.Endpoint
		described.Value = orNil(f.Message.Value)
		return described
	}
	described.Procedure = f.Call.Module + "." + f.Call.Function
	described.Args = orNil(f.Call.Args)
	described.Allowance = int(f.Allowance)
	for i, key := range f.Keys {
		if i < int(f.Writes) {
			described.Write = append(described.Write, string(key))
		} else {
			described.Read = append(described.Read, string(key))
		}
	}
	return described
}

// orNil keeps an empty text, which is no JSON, out of an answer.
func orNil(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return value
}

func DescribeContext(outcome *object.Outcome) (described client.CallContext) {
	if outcome.Context == nil {
		return described
	}
	described = client.CallContext{Now: int64(outcome.Context.Now), Region: outcome.Context.Region}
	for _, f := range outcome.FollowUps {
		described.FollowUps = append(described.FollowUps, DescribeFollowUp(f))
	}
	return described
}

// showsContext reports whether an answer tells of its procedure's ctx. The arguments of
// follow-ups may come from objects that a user cannot read.
func showsContext(op *object.Operation, outcome *object.Outcome) bool {
	return outcome.Context != nil && op.User == nil
}

// appendContext adds its members to an object that has some, and is still open.
func appendContext(b []byte, outcome *object.Outcome) []byte {
	members, err := json.Marshal(DescribeContext(outcome))
	if err != nil || len(members) <= len("{}") {
		return b
	}
	return append(append(b, ','), members[1:len(members)-1]...)
}
