package main

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/experiments/placement"
)

func init() {
	var options placement.Options
	var asJSON bool
	command := &cobra.Command{
		Use:   "strand",
		Short: "Compare replica counts and placements by the shelves stranded when many proxies vanish at once",
		Long: `Strand lays out a cluster in several ways, and removes a random share of its proxies again and again.

STRANDED is the mean number of shelves without a majority, ANY how often there is one,
and P99 what one trial in a hundred reaches. WAITING shelves have a majority, but their
failover may wait for a stranded express partner. DESTROYED ones have no replica left.
COMMIT and FULLEST are the price: the mean round trip of a commit, and the most replicas on one proxy.`,
		Example: "  fletch-lab strand\n  fletch-lab strand --regions 10 --proxies 4 --share 0.2 --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			rows, err := placement.Compare(options)
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(rows)
			}
			return printStrandings(command.OutOrStdout(), rows)
		},
	}
	set := command.Flags()
	set.IntVar(&options.Regions, "regions", 40, "regions of the world to use")
	set.IntVar(&options.Proxies, "proxies", 10, "proxies per region")
	set.Float64Var(&options.Share, "share", 0.1, "the share of proxies that vanish")
	set.IntVar(&options.Trials, "trials", 100_000, "how often")
	set.Uint64Var(&options.Seed, "seed", 1, "the seed of the losses and of the random placement")
	set.BoolVar(&asJSON, "json", false, "print JSON")
	root.AddCommand(command)
}

func printStrandings(out io.Writer, rows []placement.Row) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(w, "REPLICAS\tPLACEMENT\tSTRANDED\tANY\tP99\tWAITING\tDESTROYED\tCOMMIT\tFULLEST\t")
	for _, r := range rows {
		fmt.Fprintf(w, "%d\t%s\t%.2f\t%.1f%%\t%d\t%.2f\t%.4f\t%.1f ms\t%d\t\n",
			r.Replicas, r.Placement, r.Stranded, 100*r.Any, r.Worst, r.Waiting, r.Destroyed, r.Commit, r.Fullest)
	}
	return w.Flush()
}
