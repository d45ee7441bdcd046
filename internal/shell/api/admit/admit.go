// Package admit shares a proxy's time, connections and memory among its clients.
//
// It promises that what clients can cost is bounded, and that when something runs short, whoever has most
// of it gives way. It only delays, refuses or closes, and never changes an answer. It knows sockets, TLS and
// callers, and no protocol above them: it is told what a request costs, and when one begins and ends.
//
// Time is shared in three ways:
//
//	Gate      the time for operations, by priority, and for reading, refusing and new connections beside them
//	Throttle  the time for all other work, in turns. Each Socket pays one, and so does Parsing
//	Rates     each caller's own limit
//
// And so is space:
//
//	Ledger  who has how many, and so who gives way: connections in the Registry, the peers' Handshakes, and streams
//	room    the memory of large bodies, as Uploads and as Answers
//	Slots   a few at a time for each token
//
// The Lobby orders handshakes, and the Window paces large operations on their way to holders.
//
// A Connection has one request under way at a time.
package admit

import "time"

// DefaultTimeout is that of a request which names none.
const DefaultTimeout = 10 * time.Second

// Leeway is how much longer than a timeout a step may wait, so that a short one does not fail by a packet or a poll.
const Leeway = 100 * time.Millisecond

// The details of the API's own refusals for overload.
const (
	GateFull      = "this proxy has more requests than it can take"
	LargeRequests = "too many large requests are under way"
	LargeAnswers  = "too many large answers are waiting for their clients"
)

// SmallBody is the size up to which bodies take none of the room for uploads, so that
// those cannot crowd out ordinary operations. A user's body has no more.
const SmallBody = 8 << 10
