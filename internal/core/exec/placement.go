package exec

import (
	"time"

	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Placement decides where operations run and where objects live. A proxy has one, which
// its node chooses from the cluster's settings: see packages adaptive and pull.
//
// A placement cannot make an answer wrong, because it moves objects only through custody
// and never runs an operation itself. It can make one slow. For the oldest operation to
// finish, it must choose takers with Shelf.NextTaker, and in the end let a request wait.
type Placement interface {
	// Dispatch gives a new request its first destination. It returns false if the region's
	// hub should choose instead, and is then called again there.
	Dispatch(r *wire.OpRequest) bool
	// GathersAtOrigin reports whether every write brings its objects to its origin's shelf.
	GathersAtOrigin() bool
	// HubQueue returns the queue in which wants wait at this proxy while it is a hub.
	// Wants then travel along the tree. If it is nil, they go straight to the holder.
	HubQueue() locate.HubQueue
	// UsesCouriers reports whether holders may send answers and parcels by courier.
	UsesCouriers() bool
	// Lead returns the policy for a shelf that this proxy has begun to lead.
	Lead(s *Shelf) Policy
}

// Policy is a placement's decisions on one shelf, for one term of its leader. The
// executor calls it, and it acts through the Shelf that it was made with.
type Policy interface {
	// Place deals with a request that has arrived and could not finish at once. It either
	// sends the request elsewhere, or returns true to have it wait here for its objects.
	Place(r *wire.OpRequest, found Found) (wait bool)
	// Recheck is called for every waiter on every tick. It returns false if it has sent the
	// request elsewhere.
	Recheck(w *Waiter) (wait bool)

	// Ask completes the want for an object that waiters here lack, or returns nil to send none yet.
	Ask(want wire.Want, q *Queue) *wire.Want
	// Withdraw tells of a want that is out, and whose waiters have all gone.
	Withdraw(want wire.Want)
	// Declined tells that the holder of such an object keeps it, and what it said of it.
	Declined(key object.Key, q *Queue, hint wire.ObjectHint)
	// Missing is called whenever the queue of an object that is elsewhere has changed, before Ask.
	Missing(key object.Key, q *Queue)

	// AdmitWant reports whether another shelf's want for an object here joins its queue.
	// If not, the policy answers the taker itself.
	AdmitWant(want *wire.Want) bool
	// SendOn deals with a message for an object that has left. Hint is where this shelf
	// believes the object to be. Shelf.Chase sends the message after it.
	SendOn(m wire.KeyRouted, hint object.Place)

	// BeginMoves starts the moves of a round, once all operations that could run have run.
	// Keys are those whose queues have changed. Dispose follows for each that is here.
	BeginMoves(keys []object.Key)
	// Dispose decides whether an object stays, goes to a taker, or goes elsewhere because
	// nobody needs it. It should also drop the object's queue once that is idle.
	Dispose(key object.Key, leaving *Departures)
	// Migrate is called a few times a second with the objects whose demand is mostly remote.
	Migrate(candidates []*access.Use)

	// Pack returns the part of an object's queue that should travel in its parcel, or nil.
	Pack(key object.Key, q *Queue) *wire.Queue
	// Unpack takes what Pack returned on the giver.
	Unpack(key object.Key, packed *wire.Queue)
	// Arrived tells of an object that has come to the shelf.
	Arrived(key object.Key)
	// OnLoad takes a neighbour's word of how much work it has.
	OnLoad(m *wire.Load)

	// Tick runs the policy's timers.
	Tick()
}

// Found is what a request found when it arrived on a shelf.
type Found struct {
	// All is set if all its objects are here, so that only a throttle, a receipt or the
	// next round is to be waited for.
	All bool
	// Lost is set if an object that it saw here earlier has left.
	Lost bool
}

// SetHost addresses a request to the shelf on which it should gather its objects.
func SetHost(r *wire.OpRequest, host object.ShelfID) {
	r.Host = host
	r.Route.Key = ""
	r.Route.Place = object.Place{Shelf: host}
	r.Route.Hops = 0
}

// Timeouts that a placement's own must fit.
const (
	// AskAgainAfter is how long a want may go without its object before it is repeated.
	AskAgainAfter = 700 * time.Millisecond
	// LongWait is the wait after which the waiters of a shelf share the priority of its oldest.
	LongWait = time.Second
	// WaiterLife is how long a request waits without a retry from its origin.
	WaiterLife = 3 * time.Second
	// StarveAfter is well beyond the time that an object needs to pass through every region.
	StarveAfter = 5 * time.Second
)
