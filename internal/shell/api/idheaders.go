package api

import (
	"strconv"
	"strings"

	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// GivenID is the ID that the client has sent. A blank one is an error, since its sender believes that she may retry.
func (x *exchange) GivenID() (id operations.ID, given bool, p *problem.Problem) {
	texts := x.Request.Header.PeekAll("Idempotency-Key")
	if len(texts) == 0 {
		return id, false, nil
	}
	if len(texts) > 1 {
		return id, false, problem.Invalid.Because("send Idempotency-Key only once")
	}
	id, err := operations.ParseID(strings.Trim(string(texts[0]), `"`))
	if err != nil {
		return id, false, problem.Invalid.Because("Idempotency-Key: %v", err)
	}
	return id, true, nil
}

// forgetID keeps an ID that the proxy has made up out of the answer.
func (x *exchange) forgetID() {
	x.OperationID = operations.ID{}
	x.Response.Header.Del("Idempotency-Key")
}

// tellEpoch gives a caller the epoch for her next IDs. The header is there even for 0, since the
// TypeScript client of earlier releases sends a page's newer request headers only once it has seen one.
func (s *Server) tellEpoch(x *exchange) {
	if x.Token != nil {
		var digits [20]byte
		x.Response.Header.SetBytesV("Fletch-Epoch", strconv.AppendUint(digits[:0], uint64(s.backend.Atlas().Epoch()), 10))
	}
}

// tellID puts the ID of an operation into its answer, as its client wrote it.
func (x *exchange) tellID() {
	switch given := x.writtenID; {
	case x.OperationID == operations.ID{}:
	case len(given) > 0:
		x.Response.Header.SetBytesV("Idempotency-Key", given)
	default:
		x.Response.Header.Set("Idempotency-Key", x.OperationID.String())
	}
}
