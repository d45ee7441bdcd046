package main

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/pflag"

	"github.com/halden-market/fletch/lab/workload"
)

func addAdjustment(set *pflag.FlagSet, adjust *workload.Adjustment) {
	set.Float64Var(&adjust.Scale, "scale", 1, "multiply rates and the numbers of events and carts, but not sales")
	set.Float64Var(&adjust.Rate, "rate", 0, "replace the highest rate of any phase; the others keep their ratio to it")
	set.Float64Var(&adjust.Seconds, "seconds", 1, "multiply the lengths of phases and the times of any faults")
	set.Uint64Var(&adjust.Seed, "seed", 0, "replace the workload's seed")
}

func readAdjusted(path string, adjust workload.Adjustment) (*workload.Workload, error) {
	if adjust.Scale <= 0 || adjust.Seconds <= 0 || adjust.Rate < 0 {
		return nil, errors.New("--scale, --rate and --seconds must be above 0")
	}
	w, err := workload.Read(path)
	if err != nil {
		return nil, err
	}
	return w.Adjust(adjust), nil
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
