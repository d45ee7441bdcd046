package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/lab/attack"
)

const attackerCommand = "attacker"

func init() {
	var options attack.Options
	var list bool
	var reportFile string
	command := &cobra.Command{
		Use:   "attack [NAME...]",
		Short: "Show whether one client can hurt the others",
		Long: `Attack starts a cluster for each attack that is named, or for all. It measures a
well-behaved neighbour alone, and then while the attack runs. It exits with 0 only if
there was no election, none of the neighbour's operations failed, its p99 stayed
within 100 ms of what it was, and every proxy stayed within its memory budget.`,
		Example: "  fletch-lab attack --list\n  fletch-lab attack healthz stalled-uploads --report attacks.json",
		RunE: func(command *cobra.Command, names []string) error {
			attacks, err := attack.Find(names...)
			if err != nil {
				return err
			}
			if list {
				return listAttacks(command.OutOrStdout(), attacks)
			}
			return playAttacks(command, attacks, options, reportFile)
		},
	}
	set := command.Flags()
	set.BoolVar(&list, "list", false, "list the attacks")
	set.IntVar(&options.Regions, "regions", 5, "regions of the world to use")
	set.IntVar(&options.Proxies, "proxies", 3, "proxies per region")
	set.IntVar(&options.Rate, "rate", 300, "the neighbour's operations a second, over all proxies")
	set.DurationVar(&options.Duration, "for", 20*time.Second, "how long to measure the neighbour, alone and then under attack")
	set.IntVar(&options.Size, "size", 0, "replace an attack's size; --list says what that counts")
	set.Int64Var(&options.MemoryMiB, "memory", 1024, "each proxy's memory budget, in `MiB`")
	set.StringVar(&options.Binary, "fletch", "", "the fletch `program` (default the one beside this program, or in PATH)")
	set.StringVar(&options.Dir, "dir", "", "the `folder` in which each cluster's is made (default: the temporary one)")
	set.StringVar(&reportFile, "report", "", "write the results to this `file` too, as JSON")
	root.AddCommand(command, &cobra.Command{
		Use:    attackerCommand,
		Short:  "Be the process that attack starts for its attacker",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return attack.Obey(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	})
}

func listAttacks(out io.Writer, attacks []attack.Attack) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "NAME\tSIZE\t")
	for _, a := range attacks {
		fmt.Fprintf(w, "%s\t%d\t%s\n", a.Name, a.Size, a.About)
	}
	return w.Flush()
}

func playAttacks(command *cobra.Command, attacks []attack.Attack, options attack.Options, reportFile string) error {
	if options.Rate < 1 || options.Duration < time.Second {
		return errors.New("--rate must be positive, and --for at least a second")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	options.Attacker = []string{self, attackerCommand}
	options.Progress = command.ErrOrStderr()
	report := attack.NewReport(options)
	for _, a := range attacks {
		report.Add(playAttack(command, a, options))
		if err := command.Context().Err(); err != nil {
			return err
		}
	}
	fmt.Fprint(command.OutOrStdout(), report)
	if reportFile != "" {
		if err := writeJSON(reportFile, report); err != nil {
			return err
		}
	}
	if !report.OK {
		return errors.New("not every attack was withstood")
	}
	return nil
}

// playAttack keeps the cluster's logs if the attack was not withstood.
func playAttack(command *cobra.Command, a attack.Attack, options attack.Options) *attack.Result {
	failed := func(err error) *attack.Result { return &attack.Result{Name: a.Name, Violations: []string{err.Error()}} }
	dir, err := os.MkdirTemp(options.Dir, "fletch-attack")
	if err != nil {
		return failed(err)
	}
	options.Dir = dir
	result, err := attack.Play(command.Context(), a, options)
	if err != nil {
		result = failed(err)
	}
	if len(result.Violations) == 0 {
		_ = os.RemoveAll(dir)
		return result
	}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.IsDir() {
			_ = os.RemoveAll(filepath.Join(dir, entry.Name()))
		}
	}
	fmt.Fprintf(options.Progress, "%s: the logs are in %s\n", a.Name, dir)
	return result
}
