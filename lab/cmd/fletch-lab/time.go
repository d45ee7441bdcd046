package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/report"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:     "time REPORT.json",
		Short:   "Print where the time went in a run with --trace-share, as a table in Markdown",
		Example: "  fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --trace-share 0.03 --report peak.json\n  fletch-lab time peak.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			r, err := report.Read(paths[0])
			if err != nil {
				return err
			}
			table, err := r.TimeTable()
			if err == nil {
				_, err = fmt.Fprint(command.OutOrStdout(), table)
			}
			return err
		},
	})
}
