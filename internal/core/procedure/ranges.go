package procedure

import (
	"errors"
	"math"

	"go.starlark.net/starlark"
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

// inRange stands in for the interpreter, which finds no integer of over 32 bits in any range, and finds 2.5 where there is 2.
func inRange(v starlark.Value, r starlark.Indexable) (bool, error) {
	if f, isFloat := v.(starlark.Float); isFloat && float64(f) != math.Trunc(float64(f)) {
		return false, nil
	}
	n, err := starlark.NumberToInt(v)
	if err != nil || r.Len() <= 0 {
		return false, err
	}
	first := r.Index(0).(starlark.Int)
	offset := n.Sub(first)
	if r.Len() == 1 {
		return offset.Sign() == 0, nil
	}
	step := r.Index(1).(starlark.Int).Sub(first)
	i, fits := offset.Div(step).Int64()
	return fits && i >= 0 && i < int64(r.Len()) && offset.Mod(step).Sign() == 0, nil
}
