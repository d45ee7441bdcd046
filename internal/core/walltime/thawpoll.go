package walltime

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/fanout"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

// askEvery is the shortest pause between questions to all proxies.
const askEvery = 200 * time.Millisecond

// thawPoll settles whether this proxy was frozen, when its wall clock has gained on its monotonic one. If so, the
// cluster's time lags here, and expired tokens seem valid. Its groups cannot settle that, since their messages may
// have waited through the freeze. So it asks all proxies for their clocks, and takes only answers to that question.
//
// Of most proxies, one has a right clock. So the time is at least what most have reached, and at most what most have not passed.
// If too few agree, the doubt ends once this proxy has been in touch for heldUpFor, by when its groups have told it the time:
// one wrong wall clock must not stop a proxy.
type thawPoll struct {
	host   *replica.Host
	clocks *Clock

	began, askedAt time.Duration // began is 0 while there is no doubt
	inTouchSince   time.Duration
	ifFrozen       replica.Epoch // the cluster's time, if all that the wall clock has gained was a freeze
	answers        clockAnswers
}

// clockRange is a clock that was read at some moment between a question and its answer.
type clockRange struct{ least, most replica.Epoch }

type clockAnswers map[object.ProxyID]clockRange

func (a clockAnswers) add(from object.ProxyID, wall object.Millis, asked, now time.Duration) {
	a[from] = clockRange{replica.EpochOf(wall, now), replica.EpochOf(wall, asked)}
}

// InDoubt reports whether the cluster's time may lag here.
func (c *Clock) InDoubt() bool { return c.thaw.inDoubt() }

// NoteSkip must come before the messages of a round in which the wall clock has gained.
func (c *Clock) NoteSkip(skipped time.Duration) { c.thaw.noteSkip(skipped) }

func (p *thawPoll) inDoubt() bool { return p.began != 0 }

func (p *thawPoll) noteSkip(skipped time.Duration) {
	unchecked := p.host.Skips.Since(p.clocks.knownAt)
	if unchecked <= time.Second {
		return
	}
	ifFrozen := p.clocks.early + replica.Epoch(unchecked.Milliseconds())
	if p.inDoubt() {
		ifFrozen = p.ifFrozen + replica.Epoch(skipped.Milliseconds())
	}
	*p = thawPoll{host: p.host, clocks: p.clocks, began: p.host.Now, ifFrozen: ifFrozen, answers: clockAnswers{}}
}

func (p *thawPoll) hear(from object.ProxyID, asked time.Duration, wall object.Millis) {
	if p.inDoubt() && p.began <= asked && asked <= p.host.Now {
		p.answers.add(from, wall, asked, p.host.Now)
	}
}

func (p *thawPoll) tick(inTouch bool) {
	if !p.inDoubt() {
		return
	}
	now, all := p.host.Now, p.host.Proxies()
	p.inTouchSince = cmp.Or(p.inTouchSince, now)
	if !inTouch {
		p.inTouchSince = now
	}
	p.hear(p.host.Self, now, p.host.Wall)
	bounds, polled := p.answers.bounds(len(all)/2 + 1)
	if polled {
		p.clocks.raise(bounds.least)
	}
	upToDate := func(e replica.Epoch) bool { return e.At(now) <= p.clocks.Wall()+smallStep }
	if upToDate(p.ifFrozen) || polled && upToDate(bounds.most) || now-p.inTouchSince >= heldUpFor {
		p.began, p.answers = 0, nil
	} else if now-p.askedAt >= max(askEvery, fanout.Pause(len(all), p.askedAt-p.began)) {
		p.askedAt = now
		p.host.AskClocks()
	}
}

// bounds is the range of the true time, if a majority has answered.
func (a clockAnswers) bounds(majority int) (bounds clockRange, polled bool) {
	if len(a) < majority {
		return bounds, false
	}
	var least, most []replica.Epoch
	for _, answer := range a {
		least, most = append(least, answer.least), append(most, answer.most)
	}
	slices.Sort(least)
	slices.Sort(most)
	return clockRange{least[len(least)-majority], most[majority-1]}, true
}
