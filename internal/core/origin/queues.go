package origin

import (
	"maps"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// A trip through a queue explains a silence of queueSwing times its length, and is remembered for queueMemory times.
	// The longer a queue is, the fewer answers tell of it.
	queueSwing  = 2
	queueMemory = 4
)

// queues has, for each region, the longest trip that a request has lately made through a full holder there.
//
// A window cannot know that. One holder's requests are spread over its priorities and lanes, and over the buckets of the
// keys that have no arrow, which are in the same region. Each of those windows may be nearly empty, and see no answer
// for seconds. If they took silence for a loss, the retries of all origins would leave the holder no time to answer.
//
// The signal is the whole trip, since a full holder cannot tell how long a request lay in its sockets. It settles because
// a trip counts from the try that was answered: a retry that is held back lengthens none.
type queues struct {
	env      *env.Env
	router   *locate.Router
	byRegion map[atlas.RegionID]queue
}

type queue struct{ trip, until time.Duration }

// note takes an answer, and how long ago the try left that it is for.
func (qs *queues) note(answer *wire.Answer, trip time.Duration) {
	if answer.Waited <= admission.Target {
		return
	}
	if region := qs.regionOf(answer.Shelf); trip >= qs.byRegion[region].trip {
		qs.byRegion[region] = queue{trip, qs.env.Now + queueMemory*trip}
	}
}

// before is the longest trip that a request for some keys should expect of a queue, or 0 if none is known.
func (qs *queues) before(keys ...object.Key) (trip time.Duration) {
	if len(qs.byRegion) == 0 {
		return 0
	}
	for _, key := range keys {
		trip = max(trip, qs.byRegion[qs.regionOf(qs.router.Aim(&wire.Route{Key: key}))].trip)
	}
	return trip
}

// long reports whether that is more than any trip on a healthy cluster.
func (qs *queues) long(keys ...object.Key) bool { return qs.before(keys...) >= longestTrip }

func (qs *queues) regionOf(id object.ShelfID) (region atlas.RegionID) {
	if s := qs.env.View.Shelf(id); s != nil {
		region = s.Region
	}
	return region
}

func (qs *queues) tick() {
	maps.DeleteFunc(qs.byRegion, func(_ atlas.RegionID, q queue) bool { return qs.env.Now >= q.until })
}
