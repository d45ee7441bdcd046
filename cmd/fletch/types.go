package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/internal/cli/offline"
	"github.com/halden-market/fletch/internal/cli/typegen"
)

func init() { commands = append(commands, newTypes) }

var typeWriters = map[string]func(io.Writer, []typegen.Procedure) error{"typescript": typegen.TypeScript, "python": typegen.Python}

func newTypes() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "types FILE...",
		GroupID: groupUse,
		Short:   "Print the types of some modules' procedures, for TypeScript or Python",
		Long: `Print a source file with a function "call" that knows the procedures of these modules, and what
their signatures declare. A misspelt procedure, argument, result or reason then does not compile.
Each module is named after its file. No cluster is needed.`,
		Example: `  fletch types shop.star > procedures.ts
  fletch types --language python shop.star prices.star > procedures.py
  fletch types shop.star | diff - procedures.ts`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeSources,
	}
	language := cmd.Flags().StringP("language", "l", "typescript", "`typescript` or python")
	cmd.RunE = func(_ *cobra.Command, paths []string) error {
		write := typeWriters[*language]
		if write == nil {
			return fmt.Errorf("--language is typescript or python, not %q", *language)
		}
		procedures, err := proceduresIn(paths)
		if err != nil {
			return err
		}
		return write(cmd.OutOrStdout(), procedures)
	}
	return cmd
}

func proceduresIn(paths []string) (procedures []typegen.Procedure, err error) {
	seen := map[string]bool{}
	for _, path := range paths {
		module, err := offline.FromFile(path, "")
		if err != nil {
			return nil, err
		}
		if seen[module.Name] {
			return nil, fmt.Errorf("two of the modules are named %s", module.Name)
		}
		seen[module.Name] = true
		procedures = append(procedures, typegen.Of(module.Name, module.Module)...)
	}
	if len(procedures) == 0 {
		return nil, errors.New("these modules have no procedures")
	}
	return procedures, nil
}
