package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/report"
)

func init() {
	var phases []int
	command := &cobra.Command{
		Use:     "digest REPORT.json...",
		Short:   "Print the main figures of each report as one line of JSON",
		Example: "  fletch-lab digest peak-*.json --phases 2 >> peak.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			for _, path := range paths {
				r, err := report.Read(path)
				if err != nil {
					return err
				}
				if err := json.NewEncoder(command.OutOrStdout()).Encode(r.Digest(phases)); err != nil {
					return err
				}
			}
			return nil
		},
	}
	command.Flags().IntSliceVar(&phases, "phases", nil, "keep only these phases, numbered from 1")
	root.AddCommand(command)
}
