package controller

import (
	"errors"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// The atlas remembers the commands that it has carried out, so that no other attempt runs. To forget one, it must refuse all IDs
// of that date from then on. So it forgets only dates that no admin with a roughly right clock can still use, by
// Atlas.Past, which wrong clocks hardly move. Only a memory that is full forgets others.
const (
	// usualApplied is how many commands are remembered however old they are, and maxApplied how many at most.
	usualApplied, maxApplied = 256, 1024
	// aheadBy is how far a command's date may be ahead of the clocks, and still count as the present.
	aheadBy = object.Millis(5000)
	// behindBy is how slow an admin's clock may be, without others' commands shutting her out.
	behindBy = object.Millis(60_000)
)

// appliedIn finds an earlier copy of a request, or another attempt of its client.
func appliedIn(a *atlas.Atlas, m *wire.CommandRequest) *atlas.AppliedCommand {
	for i := range a.Applied {
		past := &a.Applied[i]
		if past.Proxy == m.ReplyTo.Proxy && past.RequestID == m.ReplyTo.RequestID || past.ID != 0 && past.ID == m.Command.ID {
			return past
		}
	}
	return nil
}

// checkDate refuses an ID that the atlas may have forgotten, or could not soon forget.
func checkDate(p *plan, date object.Millis) error {
	if forgottenDates(p.next).Has(date) {
		return errors.New("the command's ID is too old to tell whether it has been carried out; check the clock of its sender")
	}
	if isAhead(p, date) && !hasRoomAhead(p, date) {
		return errors.New("too many commands have IDs from the future; check the clock of their sender")
	}
	return nil
}

func isAhead(p *plan, date object.Millis) bool { return date > p.reached+aheadBy }

// hasRoomAhead gives IDs from the future half of the memory. Those that are far ahead may fill that for hours,
// so another eighth is kept for those within object.MaxLead, which soon pass.
func hasRoomAhead(p *plan, date object.Millis) bool {
	soon := p.reached + object.MaxLead
	var ahead, near int
	for _, past := range p.next.Applied {
		if isAhead(p, past.Date) {
			ahead++
			if past.Date <= soon {
				near++
			}
		}
	}
	full := ahead >= maxApplied/2
	return !full || date <= soon && near < maxApplied/8
}

// toForget picks, of a full memory, the oldest command whose date has surely passed, or is among the earliest quarter.
// To forget an ID from the future would shut out all who have the right time, so this trusts no clock.
func toForget(a *atlas.Atlas) int {
	dates := make([]object.Millis, len(a.Applied))
	for i, past := range a.Applied {
		dates[i] = past.Date
	}
	limit := max(a.Past, slices.Sorted(slices.Values(dates))[len(dates)/4])
	return slices.IndexFunc(dates, func(date object.Millis) bool { return date <= limit })
}

func forgottenDates(a *atlas.Atlas) object.Dates {
	return object.Dates{Through: a.ForgottenDate, Later: a.ForgottenLater}
}

func forget(a *atlas.Atlas, i int) {
	a.Forgotten = max(a.Forgotten, a.Applied[i].Version)
	date := a.Applied[i].Date
	dates := forgottenDates(a).With(object.Span{First: date, Last: date}, a.Past)
	a.ForgottenDate, a.ForgottenLater = dates.Through, dates.Later
	a.Applied = slices.Delete(a.Applied, i, i+1)
}

// makeRoom forgets what it may, and at least enough for one more command.
func makeRoom(a *atlas.Atlas) {
	a.Applied = slices.Clone(a.Applied)
	for i := len(a.Applied) - usualApplied; i >= 0; i-- {
		if date := a.Applied[i].Date; date == 0 || date+behindBy <= a.Past {
			forget(a, i)
		}
	}
	if len(a.Applied) >= maxApplied {
		forget(a, toForget(a))
	}
}

func remember(p *plan, cmd *command) {
	a := p.next
	makeRoom(a)
	applied := atlas.AppliedCommand{
		Proxy: cmd.ReplyTo.Proxy, RequestID: cmd.ReplyTo.RequestID, Version: cmd.version, Problem: cmd.problem,
		ID: cmd.Command.ID, ModuleVersion: cmd.moduleVersion,
	}
	if cmd.problem == "" {
		applied.Date = cmd.Command.Date
	}
	a.Applied = append(a.Applied, applied)
}
