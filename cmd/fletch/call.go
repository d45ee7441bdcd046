package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/offline"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/targets"
	"github.com/halden-market/fletch/library"
)

func init() { commands = append(commands, newCall, newDeploy) }

// callFlags say what a procedure is called on.
type callFlags struct {
	write, read []string
	args        string
}

func addCallFlags(cmd *cobra.Command) *callFlags {
	f := &callFlags{}
	cmd.Flags().StringSliceVarP(&f.write, "write", "w", nil, "`keys` that the procedure may change, in order")
	cmd.Flags().StringSliceVarP(&f.read, "read", "r", nil, "`keys` that it only reads, in order")
	cmd.Flags().StringVarP(&f.args, "args", "a", "null", "its arguments: `JSON`, or @FILE, or - for the standard input")
	return f
}

func newCall() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "call MODULE.FUNCTION",
		GroupID: groupUse,
		Short:   "Run a deployed procedure",
		Example: `  fletch call shop.hold -w cart/7@osaka -w event/0/block/1@osaka --args '{"seats": 2}'`,
		Args:    exactly(1),
	}
	f, options := addCallFlags(cmd), addWriteFlags(cmd, false)
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		arguments, err := readJSON(cmd, f.args)
		if err != nil {
			return err
		}
		result, err := c.Call(ctx, args[0], client.Call{Write: f.write, Read: f.read, Args: arguments}, options()...)
		if err != nil {
			return err
		}
		return out.print(result, func(w io.Writer) {
			fmt.Fprintf(w, "%s\n", result.Result)
			printVersions(w, result.Versions)
			printFollowUps(w, result.FollowUps)
		})
	})
	return cmd
}

func newDeploy() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "deploy FILE | --library NAME",
		GroupID: groupUse,
		Short:   "Install a module of Starlark procedures, with the files that it loads, on every proxy",
		Example: `  fletch deploy examples/shop/shop.star
  fletch deploy new-prices.star --module prices
  fletch deploy --library allot`,
		Args:              exactly(1),
		ValidArgsFunction: completeSources,
	}
	name := cmd.Flags().String("module", "", "the module's `name` (default: the file's, without .star)")
	shipped := cmd.Flags().Bool("library", false, "deploy a module that ships with Fletch: "+strings.Join(library.Names(), ", "))
	cmd.MarkFlagsMutuallyExclusive("module", "library") // a library's follow-ups name their module
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		read := offline.ReadSource
		if *shipped {
			read = library.Source
		}
		source, err := read(args[0])
		if err != nil {
			return err
		}
		module, err := c.Deploy(ctx, cmp.Or(*name, moduleName(args[0])), string(source))
		if err != nil {
			return err
		}
		noteAbsentModules(ctx, c, out, module.Name, string(source))
		return out.line(module, "%s is at version %d", module.Name, module.Version)
	})
	return cmd
}

// noteAbsentModules tells of the names that the cluster could not check. The deploy has succeeded, whatever goes wrong here.
func noteAbsentModules(ctx context.Context, c *client.Client, out *printer, name, source string) {
	compiled, err := procedure.Compile(name, source)
	if err != nil {
		return
	}
	scheduled := targets.Of(name, source, compiled).Targets
	if !slices.ContainsFunc(scheduled, func(t targets.Target) bool { return t.Module() != name }) {
		return
	}
	deployed, err := c.Modules(ctx, false)
	if err != nil {
		return
	}
	for _, target := range scheduled {
		if target.Module() != name && !slices.ContainsFunc(deployed, func(m client.ModuleInfo) bool { return m.Name == target.Module() }) {
			out.note("%s schedules %s, which will fail while no module %s is deployed.", target.Pos, target.Name, target.Module())
		}
	}
}

func moduleName(path string) string { return strings.TrimSuffix(filepath.Base(path), ".star") }

var completeSources = cobra.FixedCompletions([]string{"star"}, cobra.ShellCompDirectiveFilterFileExt)
