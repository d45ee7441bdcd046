package client

import (
	"context"
	"slices"
	"time"
)

// rollCall finds a way past silent proxies for a serial request, whose answer may rightly take seconds. It sends only probes.
// Its steps are a HedgeAfter apart, and it begins again whenever a proxy that has the request shows a sign of life.
type rollCall struct {
	began, steppedAt time.Time
	steps            int // that are done
}

func newRollCall() rollCall { return rollCall{began: time.Now(), steppedAt: time.Now()} }

const (
	probeTheAsked = iota + 2
	probeTheRest
	passTheSilent
)

func (op *operation) callRoll(ctx context.Context) {
	roll, alive := &op.roll, false
	for i, p := range op.proxies {
		alive = alive || p.busy && op.client.proxies.signsOf(i).heard.After(p.asked)
	}
	if alive || op.underWay == 0 || op.underWay == len(op.proxies) || op.hopeless || op.request.once {
		*roll = newRollCall()
		return
	}
	if time.Since(roll.steppedAt) < op.client.hedgeAfter {
		return
	}
	roll.steppedAt = time.Now()
	switch roll.steps++; roll.steps {
	case probeTheAsked, probeTheRest:
		for i, p := range op.proxies {
			if p.busy == (roll.steps == probeTheAsked) {
				go func() { _, _ = op.client.probe(ctx, i, "") }()
			}
		}
	case passTheSilent:
		op.passSilentSince(roll.began)
		*roll = newRollCall()
	}
}

// passSilentSince makes an attempt due at a proxy that has been heard since some time, if there is one.
func (op *operation) passSilentSince(began time.Time) {
	heard := make([]bool, len(op.proxies))
	for i := range heard {
		heard[i] = op.client.proxies.signsOf(i).heard.After(began)
	}
	if !slices.Contains(heard, true) {
		return
	}
	for i := range heard {
		if !heard[i] {
			op.client.proxies.avoid(i)
			op.losses[i] += time.Since(began)
			op.proxies[i].silent = true
		}
	}
	op.next = time.Now()
}
