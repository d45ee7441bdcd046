package procedure

import (
	"errors"
	"fmt"
	"math"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// checkSpan refuses the arguments of a range whose length the interpreter would get wrong.
func checkSpan(args starlark.Tuple) error {
	start, isStart := argument(args, 0).(starlark.Int)
	stop, isStop := argument(args, 1).(starlark.Int)
	if !isStart || !isStop {
		return nil
	}
	if span, fits := stop.Sub(start).Int64(); !fits || span == math.MinInt64 {
		return errors.New("range: its ends are further apart than 63 bits can tell")
	}
	return nil
}

// checkStart refuses a start of enumerate from which the interpreter's count could overflow.
func checkStart(v starlark.Value) error {
	if start, ok := v.(starlark.Int); ok && start.Sub(starlark.MakeInt64(1<<62)).Sign() > 0 {
		return errors.New("enumerate: its start is above 1 << 62")
	}
	return nil
}

// exactRange stands in for the interpreter's range, which overflows when it is sliced, takes
// no index and finds no integer of over 32 bits, and finds 2.5 where there is 2.
//
// Its elements, and the distances between them, fit an int. So sums that wrap around still end right.
type exactRange struct {
	start, step, len int
	stop             starlark.Int // only for printing
}

// newRange takes the interpreter's range, and the arguments that made it.
func newRange(made starlark.Value, args starlark.Tuple) *exactRange {
	r := &exactRange{step: 1, len: starlark.Len(made), stop: args[min(1, len(args)-1)].(starlark.Int)}
	if len(args) > 1 {
		_ = starlark.AsInt(args[0], &r.start) // the interpreter has checked them
	}
	if len(args) > 2 {
		_ = starlark.AsInt(args[2], &r.step)
	}
	return r
}

func (r *exactRange) Type() string               { return "range" }
func (r *exactRange) Freeze()                    {}
func (r *exactRange) Truth() starlark.Bool       { return r.len > 0 }
func (r *exactRange) Hash() (uint32, error)      { return 0, errors.New("unhashable: range") }
func (r *exactRange) Len() int                   { return r.len }
func (r *exactRange) Index(i int) starlark.Value { return starlark.MakeInt(r.start + i*r.step) }
func (r *exactRange) Iterate() starlark.Iterator { return &rangeIterator{of: r} }

func (r *exactRange) String() string {
	switch {
	case r.step != 1:
		return fmt.Sprintf("range(%d, %s, %d)", r.start, r.stop, r.step)
	case r.start != 0:
		return fmt.Sprintf("range(%d, %s)", r.start, r.stop)
	}
	return fmt.Sprintf("range(%s)", r.stop)
}

// Get is r[index]. The interpreter prefers it to Index, and passes it any integer.
func (r *exactRange) Get(index starlark.Value) (starlark.Value, bool, error) {
	var i int
	if err := starlark.AsInt(index, &i); err != nil {
		return nil, false, fmt.Errorf("range index: %w", err)
	}
	if i < -r.len || i >= r.len {
		return nil, false, fmt.Errorf("index %d is out of a range of %d", i, r.len)
	}
	if i < 0 {
		i += r.len
	}
	return r.Index(i), true, nil
}

// Slice gets bounds from -1 to the length, which are in the order that step says.
func (r *exactRange) Slice(from, to, step int) starlark.Value {
	s := &exactRange{start: r.start + from*r.step, step: r.step * step}
	if from != to {
		s.len = (max(from, to)-min(from, to)-1)/max(step, -step) + 1
	}
	s.stop = starlark.MakeInt(to).Mul(starlark.MakeInt(r.step)).Add(starlark.MakeInt(r.start))
	if overflows := s.step/step != r.step || s.step == math.MinInt64; overflows { // so it has one element at most
		s.step = 1
		s.stop = starlark.MakeInt(s.start).Add(starlark.MakeInt(s.len))
	}
	if s.len == 0 { // its start may have wrapped around
		s.stop = starlark.MakeInt(s.start)
	}
	return s
}

// Has is the operator in.
func (r *exactRange) Has(v starlark.Value) (bool, error) {
	if f, isFloat := v.(starlark.Float); isFloat && float64(f) != math.Trunc(float64(f)) {
		return false, nil
	}
	n, err := starlark.NumberToInt(v)
	if err != nil {
		return false, fmt.Errorf("'in <range>' requires integer as left operand: %w", err)
	}
	offset, step := n.Sub(starlark.MakeInt(r.start)), starlark.MakeInt(r.step)
	i, fits := offset.Div(step).Int64()
	return fits && i >= 0 && i < int64(r.len) && offset.Mod(step).Sign() == 0, nil
}

// CompareSameType calls two ranges equal if they have the same elements.
func (r *exactRange) CompareSameType(op syntax.Token, other starlark.Value, _ int) (bool, error) {
	if op != syntax.EQL && op != syntax.NEQ {
		return false, fmt.Errorf("range %s range not implemented", op)
	}
	s := other.(*exactRange)
	equal := r.len == s.len && (r.len == 0 || r.start == s.start && (r.len == 1 || r.step == s.step))
	return equal == (op == syntax.EQL), nil
}

type rangeIterator struct {
	of   *exactRange
	next int
}

func (it *rangeIterator) Next(element *starlark.Value) bool {
	if it.next >= it.of.len {
		return false
	}
	*element = it.of.Index(it.next)
	it.next++
	return true
}

func (it *rangeIterator) Done() {}
