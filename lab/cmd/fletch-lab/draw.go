package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/draw"
)

func init() {
	var seed uint64
	var seconds int
	var undisturbed bool
	command := &cobra.Command{
		Use:   "draw --seed N",
		Short: "Print a random workload for 400 proxies, with faults and excess load",
		Long: `Draw prints a random workload, within what Fletch promises to survive. Its last
phase starts 10 s after the last fault or excess load has ended. Play it with and
without --undisturbed, and give both reports to judge. See lab/README.md.`,
		Example: `  fletch-lab draw --seed 7 > 7.json
  fletch-lab draw --seed 7 --undisturbed > 7-undisturbed.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			pair, err := draw.New(seed, seconds)
			if err != nil {
				return err
			}
			out := json.NewEncoder(command.OutOrStdout())
			out.SetIndent("", " ")
			if undisturbed {
				return out.Encode(pair.Undisturbed)
			}
			return out.Encode(pair.Disturbed)
		},
	}
	command.Flags().Uint64Var(&seed, "seed", 0, "decides the workload, together with --seconds")
	command.Flags().IntVar(&seconds, "seconds", 90, "how long it plays, at least 30")
	command.Flags().BoolVar(&undisturbed, "undisturbed", false, "print the same traffic without its faults and excess load")
	_ = command.MarkFlagRequired("seed")
	root.AddCommand(command)
}
