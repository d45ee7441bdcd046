package origin

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Dropped tells how far a drop of follow-ups has come.
type Dropped struct {
	Status object.Status // Succeeded or Unavailable
	// Count leaves out those of a step whose response was lost.
	Count int
	// Unfinished lists the shelves that had not come to an end in time, or could not reach one that had left them.
	Unfinished []object.ShelfID
}

// dropping goes once through the follow-ups of every shelf, each at its own pace.
type dropping struct {
	*Origin
	Dropped
	choice   wire.FollowUpChoice
	deadline time.Duration
	awaited  int
	done     func(Dropped)
}

// DropFollowUps removes all the follow-ups of a choice.
func (o *Origin) DropFollowUps(choice wire.FollowUpChoice, timeout time.Duration, done func(Dropped)) {
	d := &dropping{Origin: o, choice: choice, deadline: o.env.Now + timeout, awaited: 1, done: done}
	for i := range o.env.View.Shelves {
		if shelf := &o.env.View.Shelves[i]; !shelf.Ended() {
			d.awaited++
			d.step(&wire.DropResponse{From: shelf.ID, More: true})
		}
	}
	d.arrive()
}

// step goes on from a shelf's last response.
func (d *dropping) step(last *wire.DropResponse) {
	shelf := last.From
	d.Count += last.Dropped
	if last.Missed {
		d.Unfinished = append(d.Unfinished, shelf)
	}
	switch {
	case len(last.Next) == 0 && !last.More:
		d.arrive()
		return
	case d.router.Outages.Stranded(shelf) || d.env.Now >= d.deadline:
		d.giveUp(shelf)
		return
	}
	d.tracker.start(nil, d.deadline-d.env.Now, func(r *request) {
		if r.sends > 1 {
			d.router.RefreshLeader(shelf)
		}
		d.router.SendToShelf(&wire.DropRequest{To: shelf, ReplyTo: d.tracker.replyTo(r), Choice: d.choice, IDs: last.Next, After: last.Through})
	}, func(reply wire.Message) (over bool) {
		response, answered := reply.(*wire.DropResponse)
		switch {
		case !answered:
			d.giveUp(shelf)
		case last.More:
			d.step(response)
		default: // any that it lists are new, and may keep coming
			d.step(&wire.DropResponse{From: shelf, Dropped: response.Dropped, Missed: response.Missed})
		}
		return true
	})
}

func (d *dropping) giveUp(shelf object.ShelfID) {
	d.Unfinished = append(d.Unfinished, shelf)
	d.arrive()
}

func (d *dropping) arrive() {
	d.awaited--
	if d.awaited == 0 {
		slices.Sort(d.Unfinished)
		d.Unfinished = slices.Compact(d.Unfinished)
		d.done(d.Dropped)
	}
}
