package erasure

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/feedpage"
)

// The atlas drops an erasure once every proxy has said that it has done it. So a proxy misses none while it runs.
// But it may start on an older copy of its disk, or as a newcomer. So it first asks the others for their ledgers, and
// takes the longest. Until then it makes no page of a feed, gives no recovery its replica, and does no erasure.
//
// Every page passes its maker's ledger, and every gift of records its taker's. So it does not matter
// what an old disk or an old cut tells another proxy.

const (
	catchUpEvery = 200 * time.Millisecond
	// ledgerPatience allows for the largest ledger on a link of 1 Mbit/s.
	ledgerPatience = time.Minute
	holderPatience = 10 * time.Second
)

// ErrBehind refuses a page at a proxy that may have missed an erasure.
var ErrBehind = errors.New("this proxy has just started, and has yet to hear from most others which values have been erased")

func (s *Service) catchUp(ctx context.Context) {
	for pause := catchUpEvery; ; {
		if s.Proxy.Freshness() == node.CaughtUp {
			if s.copyLedger(ctx) {
				close(s.caughtUp)
				return
			}
			pause = min(2*pause, answerPatience)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// copyLedger reports whether the ledger now has all that most proxies' have.
func (s *Service) copyLedger(ctx context.Context) bool {
	a, own := s.Proxy.Atlas(), s.ledger.Load()
	if !everErased(a) {
		return true
	}
	replies, asked := s.poll(ctx, question{})
	if 2*(len(replies)+1) <= asked+1 {
		return false
	}
	longest, last := s.Self, own.last()
	for id, r := range replies {
		if r.Last > last {
			longest, last = id, r.Last
		}
	}
	if longest != s.Self {
		r, answered := s.fetch(ctx, longest, own.last())
		if !answered || r.Last < last {
			return false
		}
		own = own.with(r.Entries, r.Forgotten)
		s.ledger.Store(own)
	}
	if own.Forgotten > max(own.Done, a.Proxy(s.Self).Joined) {
		s.Log.Warn("this disk has missed more erasures than any proxy remembers; its records of feeds are dropped, and fetched again")
		s.Feeds.DiscardLoaded()
	}
	return true
}

func everErased(a *atlas.Atlas) bool { return a.Changed.Erasures != 0 }

func (s *Service) fetch(ctx context.Context, from object.ProxyID, after atlas.Version) (reply, bool) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	text, err := s.Ask(ctx, from, question{After: &after}.encode())
	r, valid := decodeReply(text)
	return r, valid && err == nil
}

func (s *Service) hasCaughtUp() bool {
	select {
	case <-s.caughtUp:
		return true
	default:
		return false
	}
}

// missed returns the erasures that have ended without this disk.
func (s *Service) missed(a *atlas.Atlas) []atlas.Erasure {
	l := s.ledger.Load()
	return slices.DeleteFunc(erasuresOf(after(l.Entries, l.Done)), func(e atlas.Erasure) bool {
		return e.ID > a.Version || len(a.Erasures) > 0 && e.ID >= a.Erasures[0].ID
	})
}

// Missed is node.Config.MissedErasures. It leaves out those that were done before this proxy joined, since its disk never had their values.
func (s *Service) Missed() (_ []atlas.Erasure, known bool) {
	a := s.Proxy.Atlas()
	if !s.hasCaughtUp() {
		return nil, !everErased(a)
	}
	l, joined := s.ledger.Load(), a.Proxy(s.Self).Joined
	return erasuresOf(slices.DeleteFunc(slices.Clone(after(l.Entries, l.Done)), func(e entry) bool { return e.DoneIn < joined })), true
}

// Owed returns an atlas whose erasures are those that this disk has to do. They must be done in order, so it has none until all are known.
func (s *Service) Owed(a *atlas.Atlas) *atlas.Atlas {
	owing := *a
	owing.Erasures = nil
	if s.hasCaughtUp() {
		missed, future := s.missed(a), object.Span{First: s.latestDate() + 1, Last: changefeed.Now}
		for _, e := range missed {
			if e.Dates != nil {
				e.Dates.Later = append(slices.Clone(e.Dates.Later), future)
			}
		}
		owing.Erasures = append(missed, a.Erasures...)
	}
	return &owing
}

// Mask takes the values that this proxy knows to be erased out of some records.
func (s *Service) Mask(records []byte) []byte {
	return s.ledger.Load().mask.AndAfter(s.latestDate()).Apply(records)
}

// latestDate is the last that right clocks can have given a change. A later one does not show that the change has followed an erasure.
// That matters only for the entries of earlier releases, which go by dates.
func (s *Service) latestDate() object.Millis { return max(s.Now(), s.Feeds.Past()) + wrongLead }

// MaskPage takes all erased values out of a page that is about to leave.
func (s *Service) MaskPage(ctx context.Context, page *feedpage.Page) error {
	if !s.hasCaughtUp() && everErased(s.Proxy.Atlas()) {
		select {
		case <-s.caughtUp:
		case <-ctx.Done():
			return ErrBehind
		}
	}
	l := s.ledger.Load()
	mask, doubtful := l.mask.AndAfter(s.latestDate()), changefeed.Mask{}
	begun := s.Proxy.Atlas().Erasures // the keepers may have yet to rewrite their files, and never rewrite a cut
	if cut := page.Cursor.Snapshot; page.Snapshot {
		if cut.Cut < l.Forgotten {
			return feedpage.ErrExpired
		}
		mask, doubtful = l.maskOfCut(cut.Cut), l.doubtfulInCut(cut.Cut)
		begun = slices.DeleteFunc(slices.Clone(begun), func(e atlas.Erasure) bool { return e.ID < cut.Cut })
	}
	underWay := changefeed.NewMask(begun)
	for i, records := range page.Records {
		page.Records[i] = mask.Apply(underWay.Apply(records))
		if !bytes.Equal(doubtful.Apply(page.Records[i]), page.Records[i]) {
			return feedpage.ErrExpired
		}
	}
	return nil
}

// entriesFor returns what the ledger lacks of an atlas's erasures up to some ID. It reports whether all their keys' holders have answered.
//
// An entry masks by versions alone, and for good. So it must name none that its key has yet to reach, as an erasure does
// if a proxy of an earlier release has accepted it. All that a key has reached while its erasure is under way may be erased.
func (s *Service) entriesFor(a *atlas.Atlas, through atlas.Version) (entries []entry, known bool) {
	for _, e := range a.Erasures {
		if s.ledger.Load().last() < e.ID && e.ID <= through {
			entries = append(entries, entry{ID: e.ID, Key: e.Key, Through: e.Through, DoneAt: anyDate, DoneIn: a.Version})
		}
	}
	asking, failed := errgroup.WithContext(context.Background())
	asking.SetLimit(asksAtOnce)
	for i := 0; i < len(entries) && failed.Err() == nil; i++ {
		asking.Go(func() error {
			last, answered := object.Version(0), true
			if key := entries[i].Key; a.MayHaveHad(key) {
				last, answered = s.Proxy.LastVersion(key, holderPatience)
			}
			if !answered {
				return context.DeadlineExceeded
			}
			entries[i].Through = min(entries[i].Through, last)
			return nil
		})
	}
	return entries, asking.Wait() == nil
}

// finish records that this disk has had the erasures up to some ID, and those that it had missed.
func (s *Service) finish(entries []entry, through atlas.Version) error {
	next := s.ledger.Load().with(entries, 0)
	next.Done = max(next.Done, through)
	if err := next.write(s.Ledger); err != nil {
		return err
	}
	s.ledger.Store(next)
	s.done.Store(max(s.done.Load(), uint64(through)))
	s.receipts.end(through)
	return nil
}
