package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newTxn) }

func newTxn() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "txn",
		GroupID: groupUse,
		Short:   "Read and write up to 16 keys atomically, on conditions",
		Example: `  fletch txn --get a --get b
  fletch txn --if a=3 --if b=0 --put b='{"n": 1}' --delete a`,
		Args: exactly(0),
	}
	var txn client.Txn
	conditions := cmd.Flags().StringArray("if", nil, "a condition, `KEY=VERSION`; 0 is absent")
	cmd.Flags().StringSliceVar(&txn.Get, "get", nil, "`keys` to read, as they are before the writes")
	puts := cmd.Flags().StringArray("put", nil, "a write, `KEY=JSON` or KEY=@FILE")
	cmd.Flags().StringSliceVar(&txn.Delete, "delete", nil, "`keys` to delete")
	options := addWriteFlags(cmd, false)
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		if err := fillTxn(cmd, &txn, *conditions, *puts); err != nil {
			return err
		}
		absent := findAbsent(ctx, c, txn.Delete)
		result, err := c.Txn(ctx, txn, options()...)
		if err != nil {
			return err
		}
		noteAbsent(out, absent)
		return out.print(result, func(w io.Writer) {
			for _, key := range slices.Sorted(maps.Keys(result.Objects)) {
				fmt.Fprintf(w, "%s = %s\n", key, result.Objects[key].Value)
			}
			printVersions(w, result.Versions)
		})
	})
	return cmd
}

func fillTxn(cmd *cobra.Command, txn *client.Txn, conditions, puts []string) error {
	versions, err := readPairs(cmd, conditions)
	if err != nil {
		return err
	}
	txn.If, txn.Put = map[string]uint64{}, map[string]any{}
	for key, text := range versions {
		var version *uint64
		if json.Unmarshal(text, &version) != nil || version == nil {
			return fmt.Errorf("--if %s=%s: a version is a whole number", key, text)
		}
		txn.If[key] = *version
	}
	values, err := readPairs(cmd, puts)
	for key, value := range values {
		txn.Put[key] = value
	}
	return err
}
