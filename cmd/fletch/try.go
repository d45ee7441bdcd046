package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	strictjson "github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/offline"
	"github.com/halden-market/fletch/internal/cli/testrunner"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/users"
)

func init() { commands = append(commands, newTry) }

// tryFlags are those of `fletch try`.
type tryFlags struct {
	*callFlags
	module, objects, region string
	set                     []string
	scheduled, timed        bool
	claims                  map[string]string
}

// trial is what a procedure did. Objects can be given to the next as --objects.
type trial struct {
	Result    json.RawMessage            `json:"result"`
	Changed   []object.Key               `json:"changed"`
	Objects   map[string]json.RawMessage `json:"objects"`
	FollowUps []client.FollowUp          `json:"follow_ups,omitempty"`
}

func newTry() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "try FILE FUNCTION",
		GroupID: groupUse,
		Short:   "Run a procedure on made-up objects, without a cluster",
		Long: `Run a procedure as a proxy would, with the same limits, on made-up objects. Each that
is given a value has version 1, and the others are absent. Nothing is stored. What the
procedure prints goes to the standard error, and so does the stack of an error.
For several calls, and to run their follow-ups, see "fletch test".`,
		Example: `  fletch try counter.star add -w hits --set hits=41 --args '{"n": 1}'
  fletch try shop.star hold -w cart,block --objects @objects.json --args '{"seats": 2}'`,
		Args:              exactly(2),
		ValidArgsFunction: completeSources,
	}
	f, out := &tryFlags{callFlags: addCallFlags(cmd)}, newPrinter(cmd)
	cmd.Flags().StringVar(&f.module, "module", "", "the module's `name` (default: the file's, without .star)")
	cmd.Flags().StringVar(&f.objects, "objects", "{}", "values by key: `JSON`, or @FILE, or - for the standard input")
	cmd.Flags().StringArrayVar(&f.set, "set", nil, "one more value, `KEY=JSON` or KEY=@FILE")
	cmd.Flags().StringVar(&f.region, "region", offline.DefaultRegion, "the `name` that ctx.region tells")
	cmd.Flags().BoolVar(&f.scheduled, "scheduled", false, "run it as a follow-up")
	cmd.Flags().BoolVar(&f.timed, "time", false, "say how many steps and how much processor time it takes")
	cmd.Flags().StringToStringVar(&f.claims, "as", nil, "run it under the module's rules, for a user with these `claims`, like sub=ann,home=osaka")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		t, err := f.try(out, args[0], args[1])
		if err != nil {
			return out.failure(err)
		}
		return out.print(t, t.describe)
	}
	return cmd
}

func (f *tryFlags) try(out *printer, path, function string) (*trial, error) {
	module, err := offline.FromFile(path, f.module)
	if err != nil {
		return nil, err
	}
	if !module.Has(function) {
		return nil, fmt.Errorf("%s has no procedure %q", path, function)
	}
	cluster := offline.New(object.Millis(time.Now().UnixMilli()))
	if err := cluster.Deploy(module); err != nil {
		return nil, err
	}
	objects, err := f.fill(out.cmd, cluster)
	if err != nil {
		return nil, err
	}
	request, err := f.request(out.cmd, module.Name+"."+function)
	if err != nil {
		return nil, err
	}
	if f.timed {
		noteCost(out, cluster.Cost(request))
	}
	answer := cluster.Call(request)
	trace := testrunner.PrintedText(answer.Printed)
	if answer.Err != nil && answer.Err.Faulty {
		trace += testrunner.StackText(answer.Stack)
	}
	_, _ = io.WriteString(out.cmd.ErrOrStderr(), trace)
	if answer.Err != nil && answer.Err.Code == "forbidden" {
		// The module has said no, and a script must be able to tell that from a mistake in the command.
		return nil, &client.Error{Outcome: client.Rejected, Code: "rejected", Detail: answer.Err.Detail}
	} else if answer.Err != nil {
		return nil, answer.Err
	}
	t := &trial{Result: answer.Result, Changed: append([]object.Key{}, answer.Changed...), Objects: objects}
	for _, key := range answer.Changed {
		objects[string(key)] = offline.OrNull(cluster.Get(key).JSON)
	}
	for _, f := range answer.FollowUps {
		t.FollowUps = append(t.FollowUps, operations.DescribeFollowUp(f))
	}
	return t, nil
}

func noteCost(out *printer, cost procedure.Cost) {
	verdict := "cheap"
	if cost.Time > timeshare.CheapTime {
		verdict = fmt.Sprintf("COSTLY: calls of over %v share a quarter of their holder's thread. Use smaller values, or do less", timeshare.CheapTime)
	}
	fmt.Fprintf(out.cmd.ErrOrStderr(), "%d steps and %.3f ms on this machine, which is %s.\n", cost.Steps, cost.Measured.Seconds()*1000, verdict)
}

// fill stores the objects that the flags give, and returns them. One that is null stays absent.
func (f *tryFlags) fill(cmd *cobra.Command, cluster *offline.Cluster) (map[string]json.RawMessage, error) {
	text, err := readJSON(cmd, f.objects)
	if err != nil {
		return nil, err
	}
	var objects map[string]json.RawMessage
	if err := strictjson.Unmarshal(text, &objects); err != nil || objects == nil {
		return nil, fmt.Errorf("--objects is a JSON object of keys and values: %w", cmp.Or(err, fmt.Errorf("it is %s", text)))
	}
	more, err := readPairs(cmd, f.set)
	if err != nil {
		return nil, err
	}
	maps.Copy(objects, more)
	for _, name := range slices.Sorted(maps.Keys(objects)) {
		key, err := object.ParseKey(name)
		if err == nil && string(objects[name]) != "null" {
			err = cluster.Put(key, objects[name])
		}
		if err != nil {
			return nil, fmt.Errorf("%.300s: %w", name, err)
		}
	}
	return objects, nil
}

func (f *tryFlags) request(cmd *cobra.Command, procedure string) (r offline.Request, err error) {
	if len(f.write)+len(f.read) == 0 {
		return r, fmt.Errorf("name 1 to %d keys with --write and --read", object.MaxKeys)
	}
	r = offline.Request{Procedure: procedure, Write: f.write, Read: f.read, Region: f.region, Scheduled: f.scheduled}
	if r.Args, err = readJSON(cmd, f.args); err != nil || len(f.claims) == 0 {
		return r, err
	}
	payload, err := strictjson.Marshal(f.claims)
	if err == nil {
		r.User, err = users.Assume(payload)
	}
	if err != nil {
		return r, fmt.Errorf("--as: %w", err)
	}
	return r, nil
}

func (t *trial) describe(w io.Writer) {
	fmt.Fprintf(w, "%s\n", t.Result)
	for _, key := range t.Changed {
		fmt.Fprintf(w, "%s = %s\n", key, t.Objects[string(key)])
	}
	printFollowUps(w, t.FollowUps)
}
