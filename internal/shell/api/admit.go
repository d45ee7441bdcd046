package api

import "time"

// defaultTimeout is that of a request which names none.
const defaultTimeout = 10 * time.Second

// leeway is how much longer than a timeout a step may wait, so that a short one does not fail by a packet or a poll.
const leeway = 100 * time.Millisecond

// The details of the API's own refusals for overload.
const (
	doorFull      = "this proxy has more requests than it can take"
	largeRequests = "too many large requests are under way"
	largeAnswers  = "too many large answers are waiting for their clients"
)

// smallBody is the size up to which bodies take none of the room for uploads, so that
// those cannot crowd out ordinary operations. A user's body has no more.
const smallBody = 8 << 10
