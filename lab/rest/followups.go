package rest

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/load"
)

// appendInquiry writes out the request for a follow-up's outcome.
func appendInquiry(b []byte, host, token string, op *object.Operation) []byte {
	return join(b, "GET /v1/follow-ups/", op.ID.String(), "?key=", string(op.Keys[0]), " HTTP/1.1\r\nHost: ", host, "\r\nAuthorization: Bearer ", token, "\r\n\r\n")
}

// parseOutcome reads the answer to that.
func parseOutcome(op *object.Operation, response *fasthttp.Response) (reply load.Reply, err error) {
	if response.StatusCode() != http.StatusOK {
		return parseReply(&object.Operation{Keys: op.Keys, Writes: 1}, response)
	}
	var told client.FollowUpOutcome
	if err := json.Unmarshal(response.Body(), &told); err != nil {
		return reply, err
	}
	reply.Detail = told.Detail
	if told.Rejected {
		reply.Status = object.Rejected
	} else {
		reply.Result = told.Result
	}
	for _, version := range told.Versions {
		reply.Versions = append(reply.Versions, object.Version(version))
	}
	if told.Now == 0 || len(told.Versions) != len(op.Keys) {
		return reply, errors.New("that is not the outcome of such a follow-up")
	}
	return reply, addContext(&reply.Outcome, &told.CallContext)
}

// addContext adds what an answer tells of a procedure's ctx, if anything.
func addContext(outcome *object.Outcome, told *client.CallContext) error {
	if told.Now == 0 {
		return nil
	}
	outcome.Context = &object.Context{Now: object.Millis(told.Now), Region: told.Region}
	for _, made := range told.FollowUps {
		id, err := object.ParseOpID(made.ID)
		if err != nil {
			return err
		}
		f := &object.FollowUp{ID: id, Writes: uint8(len(made.Write)), Allowance: uint16(made.Allowance), Region: told.Region}
		for _, key := range slices.Concat(made.Write, made.Read) {
			f.Keys = append(f.Keys, object.Key(key))
		}
		if module, function, isCall := strings.Cut(made.Procedure, "."); isCall {
			f.Call = &object.Call{Module: module, Function: function, Args: made.Args}
		} else {
			f.Message = &object.Message{Endpoint: made.Endpoint, Value: made.Value}
		}
		outcome.FollowUps = append(outcome.FollowUps, f)
	}
	return nil
}
