package feeds

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/feedpage"
)

const (
	// A keeper gets patience to answer. If it does not, it is left alone for silence.
	patience = 2 * time.Second
	silence  = 3 * time.Second
	// pollEvery spaces the reads of a consumer that waits for a change.
	pollEvery = 100 * time.Millisecond
	// cutPatience is how long the shelves get to reach a snapshot's cut, before another is announced.
	cutPatience object.Millis = 20_000
	renewEvery                = object.Millis(atlas.CutLease / 6 / time.Millisecond)
)

// ErrBusy refuses a page for which there was no room in time.
var ErrBusy = errors.New("this proxy is making too many pages of feeds")

// Request asks for a page.
type Request struct {
	Feed *atlas.Feed
	// Without a Cursor, the consumer starts with its Filter from a Snapshot, or else from Since.
	Cursor   *changefeed.Cursor
	Filter   changefeed.Filter
	Snapshot bool
	Since    object.Millis
	// Clock is the consumer's, if it has told that.
	Clock object.Millis
	// Wait is how long to wait for something to tell. Bytes and FromLeaders are as in a feedpage.Reader, but 0 bytes leaves the size to the cursor's pace.
	Wait        time.Duration
	Bytes       int
	FromLeaders bool
	// Token names whose share of the room it takes. Once Wanted has ended, it waits neither for that nor for a change.
	Token  string
	Wanted context.Context

	place *place
}

// Page makes a page. The context must have a deadline. Any error but feedpage.ErrExpired may pass.
// The page takes up room until release, which must be called after an error too.
func (s *Service) Page(ctx context.Context, r Request) (_ *feedpage.Page, release func(), _ error) {
	r.place = s.room.enter(r.Token)
	asked := s.Now()
	r.Bytes = cmp.Or(r.Bytes, feedpage.Bytes(cmp.Or(r.Cursor, &changefeed.Cursor{}).Pace, asked))
	page, err := s.page(ctx, r)
	if err == nil {
		page.NotePace(asked, s.Now(), r.Bytes)
		err = s.Erasures.MaskPage(ctx, page)
	}
	return page, r.place.leave, err
}

func (s *Service) page(ctx context.Context, r Request) (*feedpage.Page, error) {
	switch {
	case r.Cursor == nil && r.Snapshot:
		return s.announceCut(ctx, r.Feed, r.Filter)
	case r.Cursor == nil && r.Since != changefeed.Oldest && r.Since != changefeed.Now && s.Store.JustStepped():
		return nil, errors.New("the cluster's time has just stepped, so it cannot yet be told which changes came after that time")
	case r.Cursor == nil:
		r.Bytes = glanceBytes // it gets no records
		r.Since = feedpage.StartFor(r.Since, r.Clock-s.Date())
		return s.makeInTurn(ctx, &r, s.reader(&r).Seek(r.Filter, r.Since))
	case feedpage.InSnapshot(r.Cursor):
		return s.snapshotPage(ctx, &r)
	case r.Cursor.Snapshot != nil: // the consumer has kept the snapshot's last page
		s.endCut(ctx, r.Cursor.Snapshot)
	}
	if page, err := s.reopened(ctx, r.Cursor); page != nil || err != nil {
		return page, err
	}
	for until := time.Now().Add(r.Wait); ; {
		began := time.Now()
		page, err := s.poll(ctx, &r)
		if err != nil || len(page.Records) > 0 || page.More {
			return page, err
		}
		r.place.empty()
		if time.Until(until) < pollEvery || r.Wanted.Err() != nil || !sleep(r.Wanted, pollEvery-time.Since(began)) {
			return page, nil
		}
		r.Cursor = page.Cursor
	}
}

// Date is the one that a change gets now.
func (s *Service) Date() object.Millis { return shelf.DateOf(s.Now(), s.Store.Past()) }

// reopened is feedpage.Reopened by the newest atlas, since this proxy may only have yet to hear of a shelf's end.
func (s *Service) reopened(ctx context.Context, cursor *changefeed.Cursor) (*feedpage.Page, error) {
	a := s.Proxy.Atlas()
	if feedpage.Reopened(cursor, a) != nil {
		newest := s.Proxy.NewestAtlas(left(ctx))
		if newest.Status != object.Succeeded {
			return nil, fmt.Errorf("the cursor is ahead of this proxy, which cannot get the newest atlas: %s", newest.Detail)
		}
		a = s.Proxy.Atlas()
	}
	return feedpage.Reopened(cursor, a), nil
}

// poll reads what follows a cursor. Most polls find little or nothing, so none queues for a whole page's room before a glance has shown a need for it.
func (s *Service) poll(ctx context.Context, r *Request) (*feedpage.Page, error) {
	if r.place.takeSpare(r.Bytes) {
		return s.make(ctx, s.reader(r).Read(r.Cursor)), nil
	}
	if glance := s.reader(r); glance.Bytes > glanceBytes {
		glance.Bytes = glanceBytes
		if page, err := s.makeInTurn(ctx, r, glance.Read(r.Cursor)); err != nil || !page.More {
			return page, err
		}
		r.place.empty()
	}
	return s.makeInTurn(ctx, r, s.reader(r).Read(r.Cursor))
}

func (s *Service) makeInTurn(ctx context.Context, r *Request, read *feedpage.Read) (*feedpage.Page, error) {
	if !r.place.take(r.Wanted, read.Bytes) {
		return nil, ErrBusy
	}
	return s.make(ctx, read), nil
}

func (s *Service) reader(r *Request) feedpage.Reader {
	return feedpage.Reader{
		Atlas: s.Proxy.Atlas(), Self: s.Self, Feed: r.Feed, Bytes: r.Bytes, FromLeaders: r.FromLeaders, Past: min(s.Now(), s.Store.Past()),
		Silent: func(id object.ProxyID) bool {
			until, failed := s.silent.Load(id)
			return failed && time.Now().Before(until.(time.Time))
		},
	}
}

// make carries out a read. If time runs out, the shelves that are left count as unreached.
func (s *Service) make(ctx context.Context, read *feedpage.Read) *feedpage.Page {
	for asks := read.Next(); len(asks) > 0 && ctx.Err() == nil; asks = read.Next() {
		s.askAll(ctx, read, asks)
	}
	return read.Page()
}

func (s *Service) askAll(ctx context.Context, read *feedpage.Read, asks []changefeed.Ask) {
	hear := make(chan func(), len(asks))
	for _, ask := range asks {
		go func() { // it may outlast the page, so that a silent proxy is noted, and a slow one's connection kept
			if answer, err := s.ask(context.WithoutCancel(ctx), ask, patience); err == nil {
				hear <- func() { read.Hear(ask, answer) }
			} else {
				s.silent.Store(ask.To, time.Now().Add(silence))
				hear <- func() {}
			}
		}()
	}
	waiting, cancel := context.WithTimeout(ctx, patience+pollEvery) // a handshake with a paused proxy heeds no context
	defer cancel()
	for left := len(asks); left > 0 && !read.Settled(); left-- {
		select {
		case take := <-hear:
			take()
		case <-waiting.Done():
			return
		}
	}
}

// announceCut begins a snapshot. Every shelf halts for a cut, so none is announced that could not succeed.
func (s *Service) announceCut(ctx context.Context, feed *atlas.Feed, filter changefeed.Filter) (*feedpage.Page, error) {
	for _, planned := range s.Proxy.Atlas().Shelves {
		if planned.Stranded {
			return nil, fmt.Errorf("there can be no snapshot while shelf %d is stranded", planned.ID)
		}
	}
	cursor := feedpage.NewCursor(feed, filter)
	cursor.Snapshot = &changefeed.Snapshot{ID: atlas.SnapshotCutID(rand.Text())}
	return &feedpage.Page{Snapshot: true, More: true, Cursor: cursor}, s.keepCut(ctx, cursor.Snapshot)
}

// keepCut announces a snapshot's cut, or renews it.
func (s *Service) keepCut(ctx context.Context, snapshot *changefeed.Snapshot) error {
	now := s.Now()
	result := s.Proxy.Command(atlas.Command{KeepCut: &atlas.Cut{ID: snapshot.ID, At: now + object.Millis(atlas.CutNotice.Milliseconds())}}, left(ctx))
	if result.Status != object.Succeeded || result.Atlas.Cut(snapshot.ID) == nil {
		return fmt.Errorf("a snapshot needs a cut, as a backup does, and cannot get one: %s", result.Detail)
	}
	if snapshot.Cut == 0 {
		snapshot.Cut = result.Atlas.Cut(snapshot.ID).Number
	}
	snapshot.Renewed = now
	return nil
}

// endCut is a courtesy, since an abandoned cut expires.
func (s *Service) endCut(ctx context.Context, snapshot *changefeed.Snapshot) {
	if s.Proxy.Atlas().Cut(snapshot.ID) != nil {
		s.Proxy.Command(atlas.Command{EndCut: snapshot.ID}, left(ctx)/4)
	}
}

func left(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return max(time.Until(deadline), 4*time.Millisecond)
}

func (s *Service) snapshotPage(ctx context.Context, r *Request) (*feedpage.Page, error) {
	reader, was := s.reader(r), r.Cursor.Snapshot
	page, err := s.makeInTurn(ctx, r, reader.Read(r.Cursor))
	switch {
	case err != nil:
		return nil, err
	case was.Surveyed:
		if page.Spoiled == nil && s.Now()-was.Renewed > renewEvery {
			_ = s.keepCut(ctx, page.Cursor.Snapshot) // the next page tries again
		}
		return page, page.Spoiled
	case page.Spoiled != nil || s.Now()-was.Renewed > cutPatience: // the consumer has had nothing of it yet
		s.endCut(ctx, was)
		return s.announceCut(ctx, r.Feed, r.Cursor.Filter)
	case !page.Cursor.Snapshot.Surveyed:
		sleep(ctx, 2*pollEvery)
	case s.Proxy.NewestAtlas(left(ctx)).Status != object.Succeeded || !feedpage.SurveyHolds(reader.Atlas, s.Proxy.Atlas(), was.Cut):
		page.Cursor = r.Cursor
	}
	page.Unreached = nil // they are only yet to reach the cut
	return page, nil
}
