package origin

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// MaxPageBytes bounds the values of one page. It has room for the largest.
const MaxPageBytes = 4 * object.MaxValueBytes

// MaxPageReads bounds the reads of one page, which all leave at once.
const MaxPageReads = 1000

// Page is part of a listing.
type Page struct {
	Status object.Status  // Succeeded or Unavailable
	Keys   []object.Key   // ascending; may be fewer than asked for even if more follow
	Values []object.Value // one for each key, if they were asked for
	Next   object.Key     // where to go on; "" at the end
	// RetryAtOnce is set on a refusal after which a pause would not help, as when this proxy is stopping.
	RetryAtOnce bool
}

// reading is the second step of a page. It reads every name that is in doubt, but lets each answer have
// only an even share of the page's bytes. A larger value comes back as its size, and
// is read again if it falls within the page.
//
// The page ends before the first name that could not be read in time. If it failed instead, a holder
// with room for only a part of the reads would be sent the same ones for ever.
type reading struct {
	env      *env.Env
	reads    *reader
	values   bool
	deadline time.Duration
	done     func(Page)

	entries []entry
	next    object.Key
}

type entry struct {
	key   object.Key
	value object.Value
	// size is how large a value may be sent, and after an answer how large it is.
	size    int
	exists  bool
	lacking bool // the entry is to be read
	failed  bool // its read has failed
}

func (p *reading) begin(entries []entry) {
	p.entries = entries
	reads := p.env.Scale.Of(MaxPageReads)
	p.endBefore(func(e entry) bool {
		if e.lacking {
			reads--
		}
		return reads < 0
	})
	if p.values && len(p.entries) > 0 {
		for i := range p.entries {
			p.entries[i].size = MaxPageBytes / len(p.entries)
		}
		p.entries[0].size = object.MaxValueBytes // one read of the first is enough for the page to make progress
	}
	p.readLacking(p.fetchLarge)
}

func (p *reading) fetchLarge() {
	if !p.values {
		p.finish()
		return
	}
	room := MaxPageBytes
	p.endBefore(func(e entry) bool {
		room -= e.size
		return room < 0
	})
	p.readLacking(func() {
		p.endBefore(func(e entry) bool { return e.lacking }) // it has grown meanwhile
		p.finish()
	})
}

// endBefore leaves an entry and all after it to the next page. It must not be the first.
func (p *reading) endBefore(picks func(entry) bool) {
	if i := slices.IndexFunc(p.entries, picks); i >= 0 {
		p.entries = p.entries[:i]
		p.next = p.entries[i-1].key
	}
}

// readLacking calls then once all its reads have ended, or fails the page if that of the first entry has failed.
func (p *reading) readLacking(then func()) {
	awaited := 1
	arrived := func() {
		awaited--
		switch {
		case awaited > 0:
		case len(p.entries) > 0 && p.entries[0].failed:
			p.done(Page{Status: object.Unavailable})
		default:
			p.endBefore(func(e entry) bool { return e.failed })
			then()
		}
	}
	for i := range p.entries {
		if e := &p.entries[i]; e.lacking {
			awaited++
			p.reads.read(wire.Read{Listing: true, MaxBytes: e.size}, 0, e.key, p.deadline-p.env.Now, func(answer *wire.Answer) {
				if answer.Outcome.Status == object.Succeeded {
					e.take(answer)
				} else {
					e.failed = true
				}
				arrived()
			})
		}
	}
	arrived()
}

// take goes by the value's size alone, since an answer that is shared with other reads withholds nothing.
func (e *entry) take(answer *wire.Answer) {
	e.value = answer.Outcome.Got[0]
	e.exists = e.value.Version != 0
	size := len(e.value.JSON) + answer.Withheld
	e.lacking = size > e.size
	e.size = size
}

func (p *reading) finish() {
	page := Page{Next: p.next}
	for _, e := range p.entries {
		if !e.exists {
			continue
		}
		page.Keys = append(page.Keys, e.key)
		if p.values {
			page.Values = append(page.Values, e.value)
		}
	}
	p.done(page)
}
