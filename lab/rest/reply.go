package rest

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/load"
)

// answer has the fields of every answer that the lab gets, problems included.
type answer struct {
	Key      object.Key                    `json:"key"`
	Version  object.Version                `json:"version"`
	Value    jsontext.Value                `json:"value"`
	Result   jsontext.Value                `json:"result"`
	Versions map[object.Key]object.Version `json:"versions"`
	Objects  map[object.Key]state          `json:"objects"`
	Outcome  string                        `json:"outcome"`
	Detail   string                        `json:"detail"`
	Error    bool                          `json:"error"`
	client.CallContext
}

// state is an object, as a transaction saw it.
type state struct {
	Version object.Version `json:"version"`
	Value   jsontext.Value `json:"value"`
}

// meanings has, for each status of the API, the outcome that must go with it.
var meanings = map[int]struct {
	status  object.Status
	outcome string
}{
	http.StatusOK:                    {object.Succeeded, ""},
	http.StatusConflict:              {object.Rejected, "rejected"},
	http.StatusPreconditionFailed:    {object.ConditionFailed, "rejected"},
	http.StatusBadRequest:            {object.Invalid, "refused"},
	http.StatusUnauthorized:          {object.Invalid, "refused"},
	http.StatusForbidden:             {object.Invalid, "refused"},
	http.StatusRequestEntityTooLarge: {object.Invalid, "refused"},
	http.StatusRequestTimeout:        {object.Unavailable, "refused"},
	http.StatusNotFound:              {object.NoProcedure, "refused"},
	http.StatusUnprocessableEntity:   {object.IDReused, "refused"},
	http.StatusTooManyRequests:       {object.Overloaded, "refused"},
	http.StatusServiceUnavailable:    {object.Unavailable, "refused"},
	http.StatusGatewayTimeout:        {object.TimedOut, "unknown"},
	http.StatusGone:                  {object.TooOld, "unknown"},
}

// parseReply reads an answer, and fails if the API does not allow it.
func parseReply(op *object.Operation, response *fasthttp.Response) (reply load.Reply, err error) {
	var a answer
	if err := json.Unmarshal(response.Body(), &a); err != nil {
		return reply, err
	}
	code := response.StatusCode()
	meaning, known := meanings[code]
	if !known || meaning.outcome != a.Outcome {
		return reply, errors.New("the API has no such status and outcome")
	}
	reply.Status = meaning.status
	reply.Detail = a.Detail
	switch isRead := op.Call == nil && op.Txn == nil && op.Writes == 0; {
	case code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable:
		reply.RetryAfter, err = retryAfter(response)
	case reply.Status == object.IDReused:
		err = errors.New("no ID was used for two requests")
	case isRead && code == http.StatusNotFound:
		reply.Outcome = object.Outcome{Got: []object.Value{{}}}
	case isRead && code == http.StatusOK:
		reply.Got = []object.Value{{Version: a.Version, JSON: a.Value}}
		if a.Key != op.Keys[0] {
			err = errors.New("that is another key")
		}
	case op.Txn != nil && op.Writes == 0 && code == http.StatusOK:
		reply.Got, err = gotOf(op, a.Objects)
	case reply.Status.Ran():
		reply.Result = a.Result
		reply.Error = a.Error
		reply.Versions, err = versionsOf(op.Keys, a.Versions)
		err = errors.Join(err, addContext(&reply.Outcome, &a.CallContext))
	}
	return reply, err
}

func gotOf(op *object.Operation, objects map[object.Key]state) ([]object.Value, error) {
	got := make([]object.Value, len(op.Txn.Get))
	for i, position := range op.Txn.Get {
		seen, given := objects[op.Keys[position]]
		if !given {
			return nil, fmt.Errorf("no state of %s", op.Keys[position])
		}
		if seen.Version != 0 {
			got[i] = object.Value{Version: seen.Version, JSON: seen.Value}
		}
	}
	return got, nil
}

func retryAfter(response *fasthttp.Response) (time.Duration, error) {
	seconds, err := strconv.ParseUint(string(response.Header.Peek("Retry-After")), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("reading Retry-After: %w", err)
	}
	return time.Duration(seconds) * time.Second, nil
}

func versionsOf(keys []object.Key, byKey map[object.Key]object.Version) ([]object.Version, error) {
	versions := make([]object.Version, len(keys))
	for i, key := range keys {
		version, given := byKey[key]
		if !given {
			return nil, fmt.Errorf("no version of %s", key)
		}
		versions[i] = version
	}
	return versions, nil
}
