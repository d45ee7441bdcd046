package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/figures"
	"github.com/halden-market/fletch/lab/summary"
)

func init() {
	var system string
	var phase int
	command := &cobra.Command{
		Use:   "summarize FOLDER",
		Short: "Print a CSV row for each run in a folder of reports",
		Long: `Summarize reads the reports of run, compare and capacity. Its output can take
their place in reports/, where the runs of one name are set side by side.`,
		Example: `  fletch-lab summarize peers > reports/one-machine.csv
  fletch-lab summarize old --system 1261a67a | tail -n +2 >> reports/one-machine.csv`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			root, err := os.OpenRoot(args[0])
			if err != nil {
				return err
			}
			defer func() { _ = root.Close() }()
			folder, err := figures.ReadFolder(root.FS(), ".")
			if err != nil {
				return err
			}
			var rows []summary.Row
			for _, r := range folder.Runs {
				rows = append(rows, summary.OfRun(r.Name, system, r.Report, phase))
			}
			for _, c := range folder.Comparisons {
				rows = append(rows, summary.OfComparison(c.Name, c.Comparison, phase)...)
			}
			for _, c := range folder.Capacities {
				rows = append(rows, summary.OfCapacity(c.Name, system, c.Result))
			}
			return summary.Write(command.OutOrStdout(), rows)
		},
	}
	command.Flags().StringVar(&system, "system", baselines.Fletch, "what was played, for reports of run and capacity: a peer, or an older commit")
	command.Flags().IntVar(&phase, "phase", 0, "the phase whose figures are kept, from 1 (default the last)")
	root.AddCommand(command)
}
