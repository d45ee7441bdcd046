package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/idle"
)

func init() {
	var options idle.Options
	var reportFile string
	command := &cobra.Command{
		Use:   "idle",
		Short: "Measure what idle client connections cost a proxy, in memory and in the wait of checkouts",
		Long: `Idle starts a small cluster, and plays checkouts through one proxy before and after
opening idle TLS connections to it. That proxy needs an open file for each, so
75,000 take a hard limit (ulimit -Hn) of at least 77,000.`,
		Example: "  fletch-lab idle --connections 18000 --report idle.json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return measureIdle(command, options, reportFile) },
	}
	set := command.Flags()
	set.IntVar(&options.Connections, "connections", 75_000, "idle connections to open")
	set.BoolVar(&options.Watch, "watch", false, "make each a watcher of two keys that do not change")
	set.IntVar(&options.Rate, "rate", 500, "checkouts a second")
	set.DurationVar(&options.Duration, "for", time.Minute, "how long to play them, each time")
	set.StringVar(&reportFile, "report", "", "write the result to this `file` too, as JSON")
	command.AddCommand(&cobra.Command{
		Use:    "crowd",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return idle.Crowd(command.Context(), os.Stdin, os.Stdout)
		},
	})
	root.AddCommand(command)
}

func measureIdle(command *cobra.Command, options idle.Options, reportFile string) error {
	if options.Connections < 1 || options.Rate < 1 {
		return errors.New("--connections and --rate must be positive")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if options.Dir, err = os.MkdirTemp("", "fletch-idle"); err != nil {
		return err
	}
	defer os.RemoveAll(options.Dir)
	options.Crowd, options.Progress = []string{self, "idle", "crowd"}, command.ErrOrStderr()
	result, err := idle.Measure(command.Context(), options)
	if err != nil {
		return err
	}
	fmt.Fprint(command.OutOrStdout(), result)
	if reportFile == "" {
		return nil
	}
	return writeJSON(reportFile, result)
}
