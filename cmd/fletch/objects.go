package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
)

func init() { commands = append(commands, newGet, newPut, newDelete, newList, newWhere) }

func newGet() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "get KEY",
		GroupID: groupUse,
		Short:   "Print an object's value, without moving it",
		Example: `  fletch get cart/7@osaka
  fletch get cart/7@osaka --json    # with its version`,
		Args: exactly(1),
	}
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		o, err := c.Get(ctx, args[0])
		if err != nil {
			return err
		}
		if !o.Exists() {
			absent := &client.Error{Outcome: client.Refused, Status: 404, Code: "absent", Detail: fmt.Sprintf("there is no object %q", o.Key)}
			return hinted(absent, "`fletch list PREFIX` shows the keys; an @region is part of a key")
		}
		return out.line(o, "%s", o.Value)
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestKeys)
	return cmd
}

// addWriteFlags adds --id, and --if-version if asked. What it returns reads them.
func addWriteFlags(cmd *cobra.Command, conditional bool) func() []client.Option {
	id := cmd.Flags().String("id", "", "the operation `ID` of an earlier try, to get its outcome again")
	priority := cmd.Flags().String("priority", "", "lower the priority under overload to this `level`: normal or low")
	var version *uint64
	if conditional {
		version = addVersionFlag(cmd, "if-version", "only if the key has this `version`; 0 is absent")
	}
	return func() []client.Option {
		options := []client.Option{client.WithID(*id), client.WithPriority(client.Priority(*priority))}
		if cmd.Flags().Changed("if-version") {
			options = append(options, client.IfVersion(*version))
		}
		return options
	}
}

// decimal is a flag's number. To pflag's own types, 010 is 8.
type decimal uint64

func (d *decimal) String() string { return strconv.FormatUint(uint64(*d), 10) }
func (d *decimal) Type() string   { return "uint64" }

func (d *decimal) Set(text string) error {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return errors.New("a version is a decimal number")
	}
	*d = decimal(n)
	return nil
}

func addVersionFlag(cmd *cobra.Command, name, usage string) *uint64 {
	version := new(uint64)
	cmd.Flags().Var((*decimal)(version), name, usage)
	return version
}

// written is the answer to a put or a delete.
type written struct {
	Key       string `json:"key"`
	Version   uint64 `json:"version"`
	WasAbsent bool   `json:"was_absent,omitzero"`
}

func newPut() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "put KEY VALUE",
		GroupID: groupUse,
		Short:   "Give a key a value",
		Long:    "Give a key a value: JSON, or @FILE, or - for the standard input.",
		Example: `  fletch put greeting '"hello"'
  fletch put prices@osaka @prices.json --if-version 3
  fletch put lock/7 true --if-version 0    # only if it is absent`,
		Args: exactly(2),
	}
	options := addWriteFlags(cmd, true)
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		value, err := readJSON(cmd, args[1])
		if err != nil {
			return err
		}
		version, err := c.Put(ctx, args[0], value, options()...)
		if err != nil {
			return err
		}
		return out.line(written{Key: args[0], Version: version}, "%s is at version %d", args[0], version)
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestKeys)
	return cmd
}

func newDelete() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete KEY",
		GroupID: groupUse,
		Short:   "Make a key absent",
		Example: `  fletch delete cart/7@osaka
  fletch delete lock/7 --if-version 1`,
		Args: exactly(1),
	}
	options := addWriteFlags(cmd, true)
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		absent := findAbsent(ctx, c, args)
		if err := c.Delete(ctx, args[0], options()...); err != nil {
			return err
		}
		noteAbsent(out, absent)
		return out.line(written{Key: args[0], WasAbsent: len(absent) > 0}, "%s is absent", args[0])
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestKeys)
	return cmd
}

// findAbsent reads keys that are about to be deleted, since a delete succeeds alike for a mistyped one. It leaves out
// those that it cannot read at once. To read them within the delete would put their values into its receipt.
func findAbsent(ctx context.Context, c *client.Client, keys []string) (absent []string) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for _, key := range keys {
		if o, err := c.Get(ctx, key); err == nil && !o.Exists() {
			absent = append(absent, key)
		}
	}
	return absent
}

func noteAbsent(out *printer, keys []string) {
	for _, key := range keys {
		out.note("%s", wasAbsent(key))
	}
}

func wasAbsent(key string) string {
	return key + " was absent: check its spelling and its @region, unless you expected that"
}

func newList() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [PREFIX]",
		GroupID: groupUse,
		Short:   "List the keys that start with a prefix",
		Long: `List the keys that start with a prefix, in order, one to a line. It is no snapshot:
it has every key that exists throughout the listing, and none that is absent
throughout it.`,
		Example: `  fletch list event/0/
  fletch list cart/ --limit 10 --values`,
		Args: cobra.MaximumNArgs(1),
	}
	limit := cmd.Flags().Int("limit", 0, "stop after this `many` keys")
	values := cmd.Flags().Bool("values", false, "show each key's version and value too")
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		prefix := strings.Join(args, "")
		if *values {
			return printSome(c.Objects(ctx, prefix), *limit, func(o client.Object) error {
				return out.line(o, "%s\t%d\t%s", o.Key, o.Version, o.Value)
			})
		}
		return printSome(c.Keys(ctx, prefix), *limit, func(key string) error { return out.line(key, "%s", key) })
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestKeys)
	return cmd
}

// printSome prints up to limit items, or all if that is 0.
func printSome[T any](items iter.Seq2[T, error], limit int, show func(T) error) error {
	shown := 0
	for item, err := range items {
		if err == nil {
			err = show(item)
		}
		shown++
		if err != nil || shown == limit {
			return err
		}
	}
	return nil
}

func newWhere() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "where KEY",
		GroupID: groupUse,
		Short:   "Follow the arrows to an object's holder",
		Long: `Follow the arrows to an object's holder. The way lists the proxies that an ordinary
read has just come to. The path is the tree's, along which news of moves spreads.`,
		Example: `  fletch where event/0/counter@osaka
  fletch where event/0/counter@osaka --via virginia-1`,
		Args: exactly(1),
	}
	r := withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, args []string) error {
		at, err := c.Where(ctx, args[0])
		if err != nil {
			return err
		}
		return out.print(at, func(w io.Writer) {
			if !at.Exists {
				fmt.Fprintf(w, "%s is absent; this is where its name is kept.\n", args[0])
			}
			fmt.Fprintf(w, "holder\t%s in %s\nmoves\t%d\n", at.Holder, at.Region, at.Moves)
			fmt.Fprintf(w, "way\t%s\t(as a request goes)\n", cmp.Or(strings.Join(at.Way, " -> "), "no answer"))
			fmt.Fprintf(w, "path\t%s\t(along the tree)\n", strings.Join(at.Path, " -> "))
		})
	})
	cmd.ValidArgsFunction = r.completeFirst(suggestKeys)
	return cmd
}
