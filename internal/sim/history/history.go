package history

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
)

// History is the operations of a run, packed and sorted for checking. It does not
// change once built, so any goroutine may use it.
//
// Ten minutes at peak are 90 million operations. As Records they would take some
// 60 GiB, so each is kept as a small entry and a few encoded bytes, without any
// pointer for the collector to follow, and is decoded only to be replayed.
type History struct {
	options Options
	report  Report  // what was wrong with single records
	ops     []entry // in the order sent
	refused []entry // writes that were said to have had no effect
	pages   []page
	names   []object.Key
}

// entry is an operation's times, and the place of its encoding: for each key its
// number, role and version afterwards, and then the rest of the record.
type entry struct {
	// deadline is the time of the answer, plus the uncertainty of the clocks.
	sent, deadline time.Duration
	page           uint32
	offset         uint16
	keys           uint8
	flags          flags
}

type flags uint8

const (
	isKnown     flags = 1 << iota // it has an outcome
	isCall                        // of a procedure
	isPlainRead                   // it succeeded, and the rest of its record is just the value
	hasContext                    // in its outcome
	isJoined                      // another entry stands for it
)

func (e *entry) is(f flags) bool { return e.flags&f != 0 }

const pageSize = 1 << 16

// page holds whole encodings. One that is larger than pageSize has a page to itself.
type page struct {
	data []byte
	keys []keyNum // translates the numbers that its Part gave to the keys
}

// Part packs some of a history's records. Different parts may be filled at once.
type Part struct {
	options Options
	report  Report
	ops     [][]entry // in chunks, because one slice of gigabytes is costly to grow
	count   int
	ids     []attempt
	refused []entry
	pages   []page
	numbers map[object.Key]keyNum
	names   []object.Key
	scratch []byte
}

// attempt is a record of a write, and the hash of its ID.
type attempt struct {
	id uint64
	op opNum
}

// NewPart starts a part. All parts of a history must have the same options.
func NewPart(options Options) *Part {
	return &Part{options: options, numbers: map[object.Key]keyNum{}}
}

// Add packs a record and keeps no reference to it. It drops what cannot have had
// an effect and showed nothing.
func (p *Part) Add(r *Record) {
	p.report.Checked++
	if err := r.validate(p.options); err != nil {
		p.report.Add(Malformed, "%s: %v", describe(&r.Op), err)
		return
	}
	op := operation{Operation: &r.Op, sent: r.Sent, deadline: never}
	switch status := r.Outcome.Status; {
	case status.Ran():
		op.Operation, op.outcome = r.Op.WithFound(r.Outcome.Found), &r.Outcome
		op.deadline = r.Answered + p.options.Uncertainty
	case r.Op.Writes == 0:
		return
	case status.Refused():
		p.refused = append(p.refused, p.pack(&op))
		return
	}
	// What writes nothing has no receipt, so each of its attempts reads anew.
	hasReceipt := r.Op.Writes > 0 && r.Op.ID != (object.OpID{})
	for i := range r.Others {
		other := operation{Operation: r.Op.WithFound(r.Others[i].Found), outcome: &r.Others[i], sent: r.Sent, deadline: never}
		if hasReceipt {
			op.join(&other, &p.report)
		} else {
			p.append(&other)
		}
	}
	if hasReceipt {
		p.ids = append(p.ids, attempt{xxhash.Sum64(r.Op.ID[:]), opNum(p.count)})
	}
	p.append(&op)
}

func (p *Part) append(op *operation) {
	const chunk = 1 << 14
	if p.count%chunk == 0 {
		p.ops = append(p.ops, make([]entry, 0, min(p.count, chunk)))
	}
	last := &p.ops[len(p.ops)-1]
	*last = append(*last, p.pack(op))
	p.count++
}

func (p *Part) pack(op *operation) entry {
	e := entry{sent: op.sent, deadline: op.deadline, keys: uint8(len(op.Keys))}
	data := p.scratch[:0]
	for i, name := range op.Keys {
		var version object.Version
		if op.outcome != nil {
			version = op.version(i)
		}
		data = binary.AppendUvarint(data, uint64(p.number(name))<<roleBits|uint64(op.role(i, p.options)))
		data = binary.AppendUvarint(data, uint64(version))
	}
	p.scratch, e.flags = appendRest(data, op)

	if len(p.pages) == 0 || len(p.pages[len(p.pages)-1].data)+len(p.scratch) >= pageSize {
		p.pages = append(p.pages, page{data: make([]byte, 0, pageSize)})
	}
	last := &p.pages[len(p.pages)-1]
	e.page = uint32(len(p.pages) - 1)
	e.offset = uint16(len(last.data))
	last.data = append(last.data, p.scratch...)
	return e
}

func appendRest(data []byte, op *operation) ([]byte, flags) {
	if o := op.outcome; op.Call == nil && op.Txn == nil && o != nil && o.Status == object.Succeeded && len(o.Result) == 0 {
		data = binary.AppendUvarint(data, uint64(len(o.Got[0].JSON)))
		return append(data, o.Got[0].JSON...), isKnown | isPlainRead
	}
	var f flags
	if op.Call != nil {
		f |= isCall
	}
	request := *op.Operation
	request.Keys = nil
	data, _ = request.MarshalMsg(data) // it fails only for types that an operation does not have
	if op.outcome != nil {
		f |= isKnown
		if op.outcome.Context != nil {
			f |= hasContext
		}
		data, _ = op.outcome.MarshalMsg(data)
	}
	return data, f
}

func (p *Part) number(name object.Key) keyNum {
	k, seen := p.numbers[name]
	if !seen {
		k = keyNum(len(p.names))
		p.numbers[name] = k
		p.names = append(p.names, name)
	}
	return k
}

// Pack makes a history of records in any order. It does not change them.
func Pack(records []Record, options Options) *History {
	p := NewPart(options)
	for i := range records {
		p.Add(&records[i])
	}
	return Merge(p)
}

// Merge makes one history of at least one part, and empties the parts.
func Merge(parts ...*Part) *History {
	h := &History{options: parts[0].options}
	ops, attempts := 0, 0
	for _, p := range parts {
		ops += p.count
		attempts += len(p.ids)
	}
	h.ops = make([]entry, 0, ops)
	ids := make([]attempt, 0, attempts)
	all := NewPart(h.options)
	for _, p := range parts {
		for _, a := range p.ids {
			ids = append(ids, attempt{a.id, a.op + opNum(len(h.ops))})
		}
		h.take(p, all.number)
		*p = Part{}
	}
	h.names = all.names
	h.joinAttempts(ids)
	sortInParallel(h.ops, func(a, b entry) int {
		if a.sent != b.sent {
			return cmp.Compare(a.sent, b.sent)
		}
		return cmp.Or(cmp.Compare(a.page, b.page), cmp.Compare(a.offset, b.offset))
	})
	for i := range h.ops {
		if !h.ops[i].is(isKnown) {
			h.report.Unknown++
		}
	}
	return h
}

func (h *History) take(p *Part, number func(object.Key) keyNum) {
	h.report.Checked += p.report.Checked
	for _, v := range p.report.Violations {
		h.report.Add(v.Kind, "%s", v.Message)
	}
	move := func(to, from []entry) []entry {
		for _, e := range from {
			e.page += uint32(len(h.pages))
			to = append(to, e)
		}
		return to
	}
	for _, chunk := range p.ops {
		h.ops = move(h.ops, chunk)
	}
	h.refused = move(h.refused, p.refused)
	keys := make([]keyNum, len(p.names))
	for i, name := range p.names {
		keys[i] = number(name)
	}
	for _, pg := range p.pages {
		h.pages = append(h.pages, page{pg.data, keys})
	}
}

// joinAttempts makes one operation of the records that have the same ID and request.
func (h *History) joinAttempts(ids []attempt) {
	sortInParallel(ids, func(a, b attempt) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.op, b.op)) })
	for i := 1; i < len(ids); i++ {
		for j := i - 1; j >= 0 && ids[j].id == ids[i].id; j-- {
			if first := &h.ops[ids[j].op]; !first.is(isJoined) && h.join(first, &h.ops[ids[i].op]) {
				break
			}
		}
	}
	h.ops = slices.DeleteFunc(h.ops, func(e entry) bool { return e.is(isJoined) })
}

// join makes first stand for both entries, if they are attempts of one operation.
func (h *History) join(first, second *entry) bool {
	op, other := h.decode(first), h.decode(second)
	if op.ID != other.ID || op.Fingerprint() != other.Fingerprint() {
		return false
	}
	op.join(other, &h.report)
	if !first.is(isKnown) {
		*first = *second
	}
	first.sent, first.deadline = op.sent, op.deadline
	second.flags |= isJoined
	h.report.Checked--
	return true
}

// uses calls visit for each of an entry's keys, and returns the rest of its encoding.
func (h *History) uses(e *entry, visit func(i int, k keyNum, r role, v object.Version)) []byte {
	pg := &h.pages[e.page]
	data := pg.data[e.offset:]
	for i := range int(e.keys) {
		key, n := binary.Uvarint(data)
		version, m := binary.Uvarint(data[n:])
		data = data[n+m:]
		visit(i, pg.keys[key>>roleBits], role(key&(1<<roleBits-1)), object.Version(version))
	}
	return data
}

// seen is the value that a plain read got, or its digest.
func (h *History) seen(e *entry) []byte {
	data := h.pages[e.page].data[e.offset:]
	_, n := binary.Uvarint(data)
	_, m := binary.Uvarint(data[n:])
	size, l := binary.Uvarint(data[n+m:])
	return data[n+m+l:][:size:size]
}

func (h *History) decode(e *entry) *operation {
	d := new(struct { // one allocation for all three
		op      operation
		request object.Operation
		outcome object.Outcome
	})
	d.op = operation{Operation: &d.request, sent: e.sent, deadline: e.deadline}
	if e.is(isKnown) {
		d.op.outcome = &d.outcome
	}
	keys := make([]object.Key, e.keys)
	var version object.Version
	rest := h.uses(e, func(i int, k keyNum, _ role, v object.Version) {
		keys[i] = h.names[k]
		version = v
	})
	if e.is(isPlainRead) {
		d.outcome.Got = []object.Value{{Version: version, JSON: h.seen(e)}}
	} else {
		rest = mustDecode(d.request.UnmarshalMsg(rest))
		if e.is(isKnown) {
			mustDecode(d.outcome.UnmarshalMsg(rest))
		}
	}
	d.request.Keys = keys
	return &d.op
}

func mustDecode(rest []byte, err error) []byte {
	if err != nil {
		panic("history: cannot decode what was packed: " + err.Error())
	}
	return rest
}

// Uncertainty is that of its options.
func (h *History) Uncertainty() time.Duration { return h.options.Uncertainty }

// Records yields one record for each operation, in the order sent, and TimedOut
// for an unknown outcome. It leaves out refusals, and reads that kept only a digest.
func (h *History) Records() iter.Seq[*Record] {
	return h.records(func(e *entry) bool { return !e.is(isPlainRead) || !IsDigest(h.seen(e)) })
}

// WithContext is Records for only the follow-ups, and the calls that have used their ctx.
func (h *History) WithContext() iter.Seq[*Record] {
	return h.records(func(e *entry) bool { return e.is(hasContext) })
}

func (h *History) records(picks func(*entry) bool) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for i := range h.ops {
			e := &h.ops[i]
			if !picks(e) {
				continue
			}
			op := h.decode(e)
			r := Begin(op.Operation, op.sent)
			if op.outcome != nil {
				r.Answer(*op.outcome, op.deadline-h.options.Uncertainty)
			}
			if !yield(&r) {
				return
			}
		}
	}
}
