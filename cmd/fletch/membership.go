package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newLeave, newDrain, newRemove) }

func newLeave() *cobra.Command {
	return newChange((*client.Client).Leave, suggestProxies, &cobra.Command{
		Use:   "leave PROXY",
		Short: "Let a running proxy hand everything over and go for good",
		Long: `Let a running proxy hand its objects and replicas over, and then exit for good. No
operation fails. A proxy that is only being restarted needs just a SIGTERM.`,
		Example: "  fletch leave osaka-3",
	})
}

func newDrain() *cobra.Command {
	return newChange((*client.Client).Drain, suggestRegions, &cobra.Command{
		Use:     "drain REGION",
		Short:   "Let every proxy of a region leave",
		Long:    "Let every proxy of a region leave. Keys that name the region keep working.",
		Example: "  fletch drain osaka",
	})
}

func newRemove() *cobra.Command {
	return newChange((*client.Client).Remove, suggestProxies, &cobra.Command{
		Use:   "remove PROXY",
		Short: "Shut a dead proxy out for good",
		Long: `Say that a dead proxy will never return. No proxy listens to its key any more, so its
disk can no longer help a stranded shelf. Its replicas are rebuilt without this.`,
		Example: "  fletch remove osaka-3",
	})
}

func newChange(do func(*client.Client, context.Context, string) (client.Change, error), suggest suggester, cmd *cobra.Command) *cobra.Command {
	cmd.GroupID = groupOperate
	cmd.Args = exactly(1)
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		change, err := do(c, ctx, args[0])
		if err != nil {
			return err
		}
		return out.line(change, "%s", change.Detail)
	})
	cmd.ValidArgsFunction = r.completeFirst(suggest)
	return cmd
}
