package api

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/internal/core/object"
)

// operationID is an ID as clients write it: a UUIDv7, and after a dot the epoch in which it was made, unless that is 0.
// The epoch is in the text so that a retry keeps it, whoever stores the ID.
type operationID struct {
	object.OpID
	epoch object.Epoch
}

func parseOperationID(text string) (operationID, error) {
	uuid, epoch, dotted := strings.Cut(text, ".")
	id, err := object.ParseOpID(uuid)
	if err != nil {
		return operationID{}, fmt.Errorf("%.80q is not a UUIDv7; to act once on somebody else's ID, such as a payment's, make it part of a key", text)
	}
	number, err := strconv.ParseUint(epoch, 10, 64)
	if dotted && err != nil {
		return operationID{}, fmt.Errorf("in %.80q, only the number from Fletch-Epoch may follow the dot", text)
	}
	return operationID{id, object.Epoch(number)}, nil
}

func (id operationID) String() string {
	if id.epoch == 0 {
		return id.OpID.String()
	}
	return id.OpID.String() + "." + strconv.FormatUint(uint64(id.epoch), 10)
}

// givenID is the ID that the client has sent. A blank one is an error, since its sender believes that she may retry.
func (x *exchange) givenID() (id operationID, given bool, p *problem) {
	texts := x.Request.Header.PeekAll("Idempotency-Key")
	if len(texts) == 0 {
		return id, false, nil
	}
	if len(texts) > 1 {
		return id, false, invalid.because("send Idempotency-Key only once")
	}
	id, err := parseOperationID(strings.Trim(string(texts[0]), `"`))
	if err != nil {
		return id, false, invalid.because("Idempotency-Key: %v", err)
	}
	return id, true, nil
}

// identify finds or makes up the operation ID, and tells it in the answer.
func (s *objectHandlers) identify(x *exchange) *problem {
	id, given, p := x.givenID()
	switch {
	case given:
		x.id = id
		x.Response.Header.SetBytesV("Idempotency-Key", x.header("Idempotency-Key"))
	case p == nil:
		s.invent(x)
	}
	return p
}

// runningID is the ID under which the request's operation runs.
func (x *exchange) runningID() object.OpID {
	if x.identity != nil {
		return x.identity.User.OwnID(x.id.OpID)
	}
	return x.id.OpID
}

// invent makes up an operation ID for a client that has sent none.
func (s *objectHandlers) invent(x *exchange) {
	x.id = operationID{s.clock.newID(), s.backend.Atlas().Epoch()}
	x.Response.Header.Set("Idempotency-Key", x.id.String())
}

// forgetID keeps an ID that the proxy has made up out of the answer.
func (x *exchange) forgetID() {
	x.id = operationID{}
	x.Response.Header.Del("Idempotency-Key")
}

// tellEpoch gives a caller the epoch for her next IDs. From cluster version 2 the header is there even for 0. By that a
// browser knows that every proxy allows the newer request headers, which it cannot try out without failing.
func (s *Server) tellEpoch(x *exchange) {
	if a := s.backend.Atlas(); x.token != nil && a.Format.InUse >= 2 {
		var digits [20]byte
		x.Response.Header.SetBytesV("Fletch-Epoch", strconv.AppendUint(digits[:0], uint64(a.Epoch()), 10))
	}
}

// beforeRecovery explains a 410 for an ID of an earlier epoch.
func beforeRecovery(current object.Epoch) *problem {
	return oldEpoch.because("one of these objects was recovered after a loss, and this ID does not show that it was made since, so it may have run before. "+
		"If it is new, or the objects show that it did not run, send a new UUIDv7 with the epoch at its end, as Idempotency-Key: UUID.%d, or send no ID", current)
}
