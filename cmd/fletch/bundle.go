package main

import (
	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/internal/cli/offline"
	"github.com/halden-market/fletch/internal/core/procedure"
)

func init() { commands = append(commands, newBundle) }

func newBundle() *cobra.Command {
	return &cobra.Command{
		Use:     "bundle FILE",
		GroupID: groupUse,
		Short:   "Print a module with all the files that it loads, as it would be deployed",
		Long: `Print a module with all the files that it loads, as one source. "fletch deploy" does this by
itself. Use it to deploy through a client or the API, or to compare with what is deployed.`,
		Example: `  fletch bundle shop.star > shop.bundle
  fletch procedures show shop | diff - <(fletch bundle shop.star)`,
		Args:              exactly(1),
		ValidArgsFunction: completeSources,
		RunE: func(cmd *cobra.Command, args []string) error {
			source, err := offline.ReadSource(args[0])
			if err != nil {
				return err
			}
			if _, err := procedure.Compile(moduleName(args[0]), string(source)); err != nil {
				return err
			}
			_, err = cmd.OutOrStdout().Write(source)
			return err
		},
	}
}
