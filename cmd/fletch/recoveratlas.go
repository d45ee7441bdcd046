package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/server"
)

func init() { commands = append(commands, newRecoverAtlas) }

func newRecoverAtlas() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "recover-atlas",
		GroupID: groupOperate,
		Short:   "Give an atlas that cannot elect a leader new voters",
		Long: `Give the atlas new voters, when too many of its own are gone for good. It goes on from the
newest copy that any proxy has, and no object is touched.

Every proxy must answer. Those that never will must be named, and are removed from the
cluster: their disks can then no longer help a stranded shelf, so see that they are off.
Those that answer must be most of the cluster. Fewer can only found a new one: see
"fletch salvage".`,
		Example: `  fletch recover-atlas
  fletch recover-atlas --assume-stopped tokyo-1,tokyo-2,seoul-3`,
		Args: cobra.NoArgs,
	}
	stopped := cmd.Flags().StringSlice("assume-stopped", nil, "the `names` of all proxies that are gone for good")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		change, err := c.RecoverAtlas(ctx, *stopped)
		if err != nil {
			return err
		}
		return out.line(change, "%s", change.Detail)
	})
	return orByFolder(cmd, "the atlas has new voters", func(ctx context.Context, dir string, _ []string) error {
		return server.RequestAtlasRecovery(ctx, dir, *stopped)
	})
}

// orByFolder lets a command do without a token, which too few proxies may be left to vouch for.
func orByFolder(cmd *cobra.Command, success string, request func(ctx context.Context, dir string, args []string) error) *cobra.Command {
	dir := cmd.Flags().String("data", "", "the data `folder` of the running proxy, in place of a token; needed if too few proxies can vouch for one")
	withToken := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *dir == "" {
			return withToken(cmd, args)
		}
		if err := request(cmd.Context(), *dir, args); err != nil {
			return err
		}
		asJSON, _ := cmd.Flags().GetBool("json")
		return (&printer{cmd: cmd, asJSON: asJSON}).line(client.Change{Detail: success}, "%s", success)
	}
	return cmd
}
