package main

import (
	"encoding/json"
	"errors"
	"os"
	"regexp"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/halden-market/fletch/lab/draw"
	"github.com/halden-market/fletch/lab/workload"
)

func addAdjustment(set *pflag.FlagSet, adjust *workload.Adjustment) {
	set.Float64Var(&adjust.Scale, "scale", 1, "multiply rates and the numbers of events and carts, but not sales")
	set.Float64Var(&adjust.Rate, "rate", 0, "replace the highest rate of any phase; the others keep their ratio to it")
	set.Float64Var(&adjust.Seconds, "seconds", 1, "multiply the lengths of phases and the times of any faults")
	set.Float64Var(&adjust.HoldFor, "hold-for", 0, "the `seconds` after which holds expire, so that a short run has expiries too")
	set.Uint64Var(&adjust.Seed, "seed", 0, "replace the workload's seed")
}

func readAdjusted(path string, adjust workload.Adjustment) (*workload.Workload, error) {
	if adjust.Scale <= 0 || adjust.Seconds <= 0 || adjust.Rate < 0 || adjust.HoldFor < 0 {
		return nil, errors.New("--scale, --rate, --seconds and --hold-for must be above 0")
	}
	w, err := readOrDraw(path)
	if err != nil {
		return nil, err
	}
	return w.Adjust(adjust), nil
}

var drawn = regexp.MustCompile(`^(draw|undisturbed):(\d+):(\d+)$`)

// readOrDraw takes a file, draw:SEED:SECONDS or undisturbed:SEED:SECONDS.
func readOrDraw(path string) (*workload.Workload, error) {
	parts := drawn.FindStringSubmatch(path)
	if parts == nil {
		return workload.Read(path)
	}
	seed, badSeed := strconv.ParseUint(parts[2], 10, 64)
	seconds, badSeconds := strconv.Atoi(parts[3])
	pair, err := draw.New(seed, seconds)
	if parts[1] == "undisturbed" {
		pair.Disturbed = pair.Undisturbed
	}
	return pair.Disturbed, errors.Join(badSeed, badSeconds, err)
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
