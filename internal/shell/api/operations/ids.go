package operations

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// ID is an ID as clients write it: a UUIDv7, and after a dot the epoch in which it was made, unless that is 0.
// The epoch is in the text so that a retry keeps it, whoever stores the ID.
type ID struct {
	object.OpID
	epoch object.Epoch
}

func ParseID(text string) (ID, error) {
	uuid, epoch, dotted := strings.Cut(text, ".")
	id, err := object.ParseOpID(uuid)
	if err != nil {
		return ID{}, fmt.Errorf("%.80q is not a UUIDv7; to act once on somebody else's ID, such as a payment's, make it part of a key", text)
	}
	number, err := strconv.ParseUint(epoch, 10, 64)
	if dotted && err != nil {
		return ID{}, fmt.Errorf("in %.80q, only the number from Fletch-Epoch may follow the dot", text)
	}
	return ID{id, object.Epoch(number)}, nil
}

func (id ID) String() string {
	if id.epoch == 0 {
		return id.OpID.String()
	}
	return id.OpID.String() + "." + strconv.FormatUint(uint64(id.epoch), 10)
}

// runningID is the ID under which the request's operation runs.
func (x *Request) runningID() object.OpID {
	if x.Identity != nil {
		return x.Identity.User.OwnID(x.OperationID.OpID)
	}
	return x.OperationID.OpID
}

// invent makes up an operation ID for a client that has sent none.
func (s *Runner) invent(x *Request) {
	x.OperationID = ID{s.clock.newID(), s.backend.Atlas().Epoch()}
}

// beforeRecovery explains a 410 for an ID of an earlier epoch.
func beforeRecovery(current object.Epoch) *problem.Problem {
	return problem.OldEpoch.Because("one of these objects was recovered after a loss, and this ID does not show that it was made since, so it may have run before. "+
		"If it is new, or the objects show that it did not run, send a new UUIDv7 with the epoch at its end, as Idempotency-Key: UUID.%d, or send no ID", current)
}
