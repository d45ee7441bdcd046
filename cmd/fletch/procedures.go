package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newProcedures) }

func newProcedures() *cobra.Command {
	cmd := &cobra.Command{Use: "procedures", GroupID: groupUse, Short: "List, show, roll back and remove modules of procedures"}
	cmd.AddCommand(newProceduresList(), newProceduresShow(), newProceduresRollback(), newProceduresRemove())
	return cmd
}

func newProceduresList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the modules", Example: "  fletch procedures list", Args: exactly(0)}
	withRemoved := cmd.Flags().Bool("removed", false, "include those that have been removed")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		modules, err := c.Modules(ctx, *withRemoved)
		if err != nil {
			return err
		}
		return out.print(modules, func(w io.Writer) { printModules(w, modules) })
	})
	return cmd
}

func printModules(w io.Writer, modules []client.ModuleInfo) {
	fmt.Fprintln(w, "MODULE\tVERSION\tBY\tAT\tEARLIER\tPROCEDURES")
	for _, m := range modules {
		var earlier []string
		for _, e := range m.Earlier {
			earlier = append(earlier, fmt.Sprint(e.Version))
		}
		at := "-" // as after a restore
		if !m.At.IsZero() {
			at = m.At.Format(time.RFC3339)
		}
		procedures := cmp.Or(strings.Join(m.Procedures, ","), "-")
		if m.Removed {
			procedures = "(removed)"
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%s\n", m.Name, m.Version, cmp.Or(m.By, "-"), at, cmp.Or(strings.Join(earlier, ","), "-"), procedures)
	}
}

func newProceduresShow() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show MODULE",
		Short: "Print a module's source",
		Example: `  fletch procedures show shop
  fletch procedures show shop --version 3 | diff - shop.star`,
		Args: exactly(1),
	}
	version := addVersionFlag(cmd, "version", "an earlier version's `number`")
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		module, err := c.Module(ctx, args[0], *version)
		if err != nil {
			return err
		}
		if out.asJSON {
			return out.print(module, nil)
		}
		_, err = io.WriteString(cmd.OutOrStdout(), module.Source) // the printer would turn its tabs into columns
		return err
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestModules)
	return cmd
}

func newProceduresRollback() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback MODULE",
		Short: "Deploy an earlier version's source again, also after a removal",
		Example: `  fletch procedures rollback shop
  fletch procedures rollback shop --to 3`,
		Args: exactly(1),
	}
	to := addVersionFlag(cmd, "to", "the version's `number` (default: the one before this, so a second rollback undoes the first)")
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) (err error) {
		current, version := uint64(0), *to
		if version == 0 {
			if current, version, err = lastTwoVersions(ctx, c, args[0]); err != nil {
				return err
			}
		}
		module, err := c.RollBackFrom(ctx, args[0], current, version)
		if client.OutcomeOf(err) == client.Unknown {
			return hinted(err, howToRepeatRollback(current, version))
		} else if err != nil {
			return err
		}
		out.note("Follow-ups that have failed meanwhile wait for `fletch follow-ups retry`.")
		return out.line(module, "%s is at version %d, with the source of version %d", module.Name, module.Version, version)
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestModules)
	return cmd
}

func howToRepeatRollback(from, to uint64) string {
	hint := fmt.Sprintf("repeat it with --to %d, which does no harm if it has happened", to)
	if from != 0 {
		hint = fmt.Sprintf("it was to replace version %d; if `fletch procedures list` still shows that, %s", from, hint)
	}
	return hint
}

// lastTwoVersions goes by one proxy's atlas, which may be old.
func lastTwoVersions(ctx context.Context, c *client.Client, name string) (current, previous uint64, err error) {
	modules, err := c.Modules(ctx, true)
	if err != nil {
		return 0, 0, err
	}
	i := slices.IndexFunc(modules, func(m client.ModuleInfo) bool { return m.Name == name })
	if i < 0 || len(modules[i].Earlier) == 0 {
		return 0, 0, hinted(fmt.Errorf("%s has no earlier version", name), "`fletch procedures list --removed` shows the modules and their versions")
	}
	return modules[i].Version, modules[i].Earlier[0].Version, nil
}

func newProceduresRemove() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove MODULE",
		Short: "Remove a module's procedures, and its rules for users",
		Long: `Remove a module's procedures, and its rules for users. Its pending follow-ups fail when they
are due, and then wait to be retried or dropped. A rollback brings the module back.`,
		Example: "  fletch procedures remove old-prices",
		Args:    exactly(1),
	}
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		module, err := c.RemoveModule(ctx, args[0])
		if err != nil {
			return err
		}
		out.note("Any of its calls in `fletch follow-ups list --state pending` will fail. `fletch procedures rollback %s` brings it back.", module.Name)
		return out.line(module, "%s is removed", module.Name)
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestModules)
	return cmd
}

func suggestModules(ctx context.Context, c *client.Client, _ string) (names []string) {
	modules, _ := c.Modules(ctx, true)
	for _, m := range modules {
		names = append(names, m.Name)
	}
	return names
}
