package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/crowd"
)

func init() {
	var options crowd.Options
	var reportFile string
	command := &cobra.Command{
		Use:   "crowd",
		Short: "Send a crowd of shoppers to one proxy, and measure what its buyers lose",
		Long: `Crowd starts six proxies with TLS. Buyers hold, release and buy seats at the first.
Then a crowd connects to it, each shopper with her own address and JWT. It exits
with 0 only if all get in, and no call of the buyers fails. It needs Linux, and a
hard limit on open files (ulimit -Hn) of 2,000 more than there are shoppers.`,
		Example: "  taskset -c 12-31 fletch-lab crowd --proxy-cores 0-3 --other-cores 4-11\n  fletch-lab crowd --shoppers 4000 --failover",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return measureCrowd(command, options, reportFile) },
	}
	set := command.Flags()
	set.IntVar(&options.Shoppers, "shoppers", 16_000, "shoppers in the crowd")
	set.IntVar(&options.AtOnce, "at-once", 0, "how many of them connect at a time (default all)")
	set.BoolVar(&options.Failover, "failover", false, "connect them to another proxy first, and kill that")
	set.DurationVar(&options.Watch, "watch", 0, "then have each of them watch all blocks for so long. A proxy keeps a quarter of its connections free of streams")
	set.BoolVar(&options.WholeStates, "whole-states", false, "have the watchers ask for no changes")
	set.IntVar(&options.Blocks, "blocks", 200, "blocks of 1,000 numbered seats")
	set.IntVar(&options.Rate, "rate", 1000, "the buyers' writes a second")
	set.IntVar(&options.MemoryMiB, "memory", 12<<10, "each proxy's memory budget, in `MiB`")
	set.StringVar(&options.ProxyCores, "proxy-cores", "", "pin the crowd's proxy to this `list` of cores, as for taskset -c")
	set.StringVar(&options.OtherCores, "other-cores", "", "pin the other proxies and the buyers to this `list`")
	set.StringVar(&options.Binary, "fletch", "", "the fletch `program` (default the one beside this program, or in PATH)")
	set.Uint8Var(&options.ClusterVersion, "cluster-version", 0, "start the cluster at this version, as an earlier release needs (default the newest)")
	set.StringVar(&options.Profiles, "profiles", "", "write profiles of the proxy's processor time to this `folder`")
	set.StringVar(&reportFile, "report", "", "write the result to this `file` too, as JSON")
	command.AddCommand(&cobra.Command{
		Use:    "buyers",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return crowd.Buy(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	})
	root.AddCommand(command)
}

func measureCrowd(command *cobra.Command, options crowd.Options, reportFile string) error {
	if min(options.Shoppers, options.Blocks, options.Rate) < 1 || options.AtOnce < 0 {
		return errors.New("--shoppers, --blocks and --rate must be positive, and --at-once cannot be negative")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if options.Dir, err = os.MkdirTemp("", "fletch-crowd"); err != nil {
		return err
	}
	defer os.RemoveAll(options.Dir)
	options.Buyers, options.Progress = []string{self, "crowd", "buyers"}, command.ErrOrStderr()
	result, err := crowd.Measure(command.Context(), options)
	if err != nil {
		return err
	}
	fmt.Fprint(command.OutOrStdout(), result)
	if reportFile != "" {
		if err := writeJSON(reportFile, result); err != nil {
			return err
		}
	}
	if len(result.Violations) > 0 {
		return errors.New("the proxy did not serve everybody")
	}
	return nil
}
