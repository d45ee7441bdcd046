package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/draw"
	"github.com/halden-market/fletch/lab/report"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "judge DISTURBED.json UNDISTURBED.json...",
		Short: "Say, from pairs of reports, whether the cluster recovered from drawn workloads",
		Long: `Judge prints one line of JSON for each pair of reports. A pair passes if both runs
were ok and, in the last phase, every operation was answered and checkout p99 was
within 1.5 times the undisturbed. It exits with 0 only if all pairs pass.`,
		Example: "  fletch-lab judge report-7.json report-7-undisturbed.json >> draws.jsonl",
		RunE:    judge,
	})
}

func judge(command *cobra.Command, paths []string) error {
	if len(paths) == 0 || len(paths)%2 != 0 {
		return errors.New("give reports in pairs: a draw's, and then its undisturbed one's")
	}
	failed := 0
	for pair := range slices.Chunk(paths, 2) {
		verdict, err := judgeFiles(pair[0], pair[1])
		if err != nil {
			return err
		}
		if err := json.NewEncoder(command.OutOrStdout()).Encode(verdict); err != nil {
			return err
		}
		if !verdict.Passed {
			failed++
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d draws did not pass", failed, len(paths)/2)
	}
	return nil
}

func judgeFiles(disturbed, undisturbed string) (draw.Verdict, error) {
	rough, err := report.Read(disturbed)
	if err != nil {
		return draw.Verdict{}, err
	}
	calm, err := report.Read(undisturbed)
	if err != nil {
		return draw.Verdict{}, err
	}
	return draw.Judge(rough, calm)
}
