package main

import (
	"context"
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newWatch) }

// watchEvent is a line of fletch watch --json.
type watchEvent struct {
	Event   client.EventKind `json:"event"`
	Key     string           `json:"key"`
	Version *uint64          `json:"version,omitempty"`
	Value   json.RawMessage  `json:"value,omitempty"`
}

func newWatch() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "watch KEY...",
		GroupID: groupUse,
		Short:   "Print the states of some keys as they change",
		Long: `Print the states of up to 512 keys as they change, until interrupted. States come in their
order, and some may be skipped. "stale" says that a key's holder is out of reach, and "live" that
it is back. If the proxy fails, the watch goes on at another.`,
		Example: `  fletch watch event/0/counter@osaka
  fletch watch cart/7@osaka event/0/prices@osaka --json
  fletch watch lock/7 --limit 2    # its state now, and the next`,
		Args: func(cmd *cobra.Command, args []string) error { return exactly(max(len(args), 1))(cmd, args) },
	}
	limit := cmd.Flags().Int("limit", 0, "stop after this `many` states")
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, keys []string) error {
		states := 0
		for e, err := range c.Watch(ctx, keys...) {
			if err == nil {
				err = printEvent(out, e)
			}
			if e.Kind == client.Changed {
				states++
			}
			if err != nil || *limit > 0 && states == *limit {
				return err
			}
		}
		return nil
	})
	_ = cmd.Flags().MarkHidden("timeout") // a watch keeps trying
	cmd.ValidArgsFunction = r.completeFirst(suggestKeys)
	return cmd
}

func printEvent(out *printer, e client.Event) error {
	line := watchEvent{Event: e.Kind, Key: e.Key, Value: e.Value}
	if e.Kind != client.Changed {
		return out.line(line, "%s\t%s", e.Key, e.Kind)
	}
	line.Version = &e.Version
	if !e.Exists() {
		return out.line(line, "%s\tabsent", e.Key)
	}
	return out.line(line, "%s\t%d\t%s", e.Key, e.Version, e.Value)
}
