package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/importer"
	"github.com/halden-market/fletch/internal/cli/place"
)

func init() { commands = append(commands, newImport) }

func newImport() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import FILE", GroupID: groupOperate, Short: "Write the rows of a CSV file, or JSON lines, into a cluster that is serving",
		Long: `Write each row of a file as an object, at low priority. The whole file is checked first, and nothing
is written if a row is bad. An object that exists keeps its value, unless you say --replace.
If the command is interrupted, run it again: it goes on from where it was.

--key makes each key of a row's fields, and the row is then the value. Without it, each line of JSON
is {"key": ..., "value": ...}. The cells of CSV are text, unless --type says otherwise.`,
		Example: `  fletch import seats.csv --key 'seat/{row}-{number}@osaka' --type price=number,aisle=bool --dry-run
  fletch import catalogue.jsonl --replace`,
		Args: exactly(1),
	}
	im := &importer.Import{Report: func(row importer.Row) { fmt.Fprintf(cmd.ErrOrStderr(), "line %d: %v\n", row.Line, row.Problem) }}
	addImportFlags(cmd, im)
	prints := cmd.Flags().Bool("print", false, "only print the objects, as JSON lines; this needs no cluster")
	withCluster(cmd, func(ctx context.Context, c *client.Client, out *printer, _ []string) error {
		im.Cluster, im.StateFile = c, cmp.Or(im.StateFile, im.Path+".progress")
		return runImport(ctx, im, out)
	})
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		im.Path = args[0]
		switch err := cmp.Or(im.Source.Check(), place.Local("--progress-file", im.StateFile), place.Existing("the file", im.Path), im.Limits.Check()); {
		case err != nil:
			return err
		case *prints:
			return printRows(cmd, im)
		}
		return run(cmd, args)
	}
	return cmd
}

func addImportFlags(cmd *cobra.Command, im *importer.Import) {
	flags := cmd.Flags()
	flags.StringVar(&im.Key, "key", "", "the `pattern` of the keys, with names of fields in braces")
	flags.StringToStringVar(&im.Types, "type", nil, "the `columns` that are a number, bool, date or json, like price=number,day=date")
	flags.StringVar(&im.Decimal, "decimal", "", "the decimal `mark`, . or , if a number like 1.234 depends on it")
	flags.StringVar(&im.Dates, "dates", "", "the `order`, dmy or mdy, if a date like 01/02/2027 depends on it")
	flags.StringVar(&im.Format, "format", "", "`csv` or jsonl (default: by the file's name)")
	flags.StringVar(&im.Encoding, "encoding", "", "the `name` of the encoding of a file that is not in Unicode, like windows-1252")
	flags.BoolVar(&im.Replace, "replace", false, "overwrite the objects that have other values")
	flags.BoolVar(&im.SkipBad, "skip-bad", false, "write the good rows although others are bad")
	flags.BoolVar(&im.DryRun, "dry-run", false, "write nothing, and say what would be")
	flags.IntVar(&im.Parallel, "parallel", 256, "the most `rows` under way")
	flags.IntVar(&im.Rate, "rate", 0, "the most `rows` a second (default: no limit)")
	flags.StringVar(&im.StateFile, "progress-file", "", "the `file` that has how far it has come (default: the file's name and .progress)")
}

func runImport(ctx context.Context, im *importer.Import, out *printer) error {
	bar := newBar(out)
	im.Progress = func(done, total int) { bar.show("importing", int64(done), int64(total)) }
	n, err := im.Run(ctx)
	bar.clear()
	switch {
	case errors.Is(err, importer.ErrBadRows):
		return hinted(err, fmt.Sprintf("mend those %d, or say --skip-bad", n.Bad))
	case err != nil && n != importer.Counts{} && !im.DryRun:
		return hinted(err, "the same command goes on from there")
	case err != nil:
		return err
	case im.DryRun:
		out.note("Nothing is written. This is what would be:")
	}
	if err := out.line(n, "%d created, %d replaced, %d the same, %d kept with another value, %d bad", n.Created, n.Replaced, n.Same, n.Kept, n.Bad); err != nil {
		return err
	}
	switch {
	case n.Bad > 0 && !im.SkipBad:
		return fmt.Errorf("%d rows are bad", n.Bad)
	case n.Kept > 0:
		return hinted(fmt.Errorf("%d objects have other values than their rows", n.Kept), "--replace overwrites them")
	}
	return nil
}

func printRows(cmd *cobra.Command, im *importer.Import) error {
	out, bad := bufio.NewWriter(cmd.OutOrStdout()), 0
	err := im.Each(func(row importer.Row) (err error) {
		if row.Problem != nil {
			if !row.Skipped {
				bad++
			}
			im.Report(row)
		} else {
			_, err = fmt.Fprintf(out, "{\"key\":%q,\"value\":%s}\n", row.Key, row.Value)
		}
		return err
	})
	if err == nil && bad > 0 && !im.SkipBad {
		err = fmt.Errorf("%d rows are bad", bad)
	}
	return errors.Join(err, out.Flush())
}
