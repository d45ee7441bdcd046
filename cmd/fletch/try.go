package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api"
)

func init() { commands = append(commands, newTry) }

// trial is what a procedure did. Objects can be given to the next as --objects.
type trial struct {
	Result    json.RawMessage            `json:"result"`
	Changed   []string                   `json:"changed"`
	Objects   map[string]json.RawMessage `json:"objects"`
	FollowUps []client.FollowUp          `json:"follow_ups,omitempty"`
}

func newTry() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "try FILE FUNCTION",
		GroupID: groupUse,
		Short:   "Run a procedure on made-up objects, without a cluster",
		Long: `Run a procedure as a proxy would, with the same limits, on made-up objects. Each that
is given a value has version 1, and the others are absent. Nothing is stored.`,
		Example: `  fletch try counter.star add -w hits --set hits=41 --args '{"n": 1}'
  fletch try shop.star hold -w cart,block --objects @objects.json --args '{"seats": 2}'`,
		Args:              exactly(2),
		ValidArgsFunction: completeSources,
	}
	f, out := addCallFlags(cmd), newPrinter(cmd)
	all := cmd.Flags().String("objects", "{}", "values by key: `JSON`, or @FILE, or - for the standard input")
	some := cmd.Flags().StringArray("set", nil, "one more value, `KEY=JSON` or KEY=@FILE")
	region := cmd.Flags().String("region", "osaka", "the `name` that ctx.region tells")
	scheduled := cmd.Flags().Bool("scheduled", false, "run it as a follow-up")
	claims := cmd.Flags().StringToString("as", nil, "run it under the module's rules, for a user with these `claims`, like sub=ann,home=osaka")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		objects, err := readObjects(cmd, *all, *some)
		if err != nil {
			return err
		}
		op, err := f.operation(cmd, moduleName(args[0]), args[1])
		if err != nil {
			return err
		}
		ctx := object.Context{Now: object.Millis(time.Now().UnixMilli()), Region: *region}
		if *scheduled {
			ctx.Allowance = object.FullAllowance
		}
		op.ID = object.NewOpID(ctx.Now, 0, 0)
		op.User = userWith(*claims)
		t, err := try(args[0], ctx, op, objects)
		if err != nil {
			return out.failure(err)
		}
		return out.print(t, t.describe)
	}
	return cmd
}

// userWith is nil, as for a service token, if there are no claims.
func userWith(claims map[string]string) *object.User {
	if len(claims) == 0 {
		return nil
	}
	user := &object.User{Subject: object.Subject("", claims["sub"])}
	for _, name := range slices.Sorted(maps.Keys(claims)) {
		if name != "sub" {
			user.Claims = append(user.Claims, object.Claim{Name: name, Value: claims[name]})
		}
	}
	return user
}

func readObjects(cmd *cobra.Command, all string, some []string) (map[string]json.RawMessage, error) {
	text, err := readJSON(cmd, all)
	if err != nil {
		return nil, err
	}
	var objects map[string]json.RawMessage
	if json.Unmarshal(text, &objects) != nil || objects == nil {
		return nil, errors.New("--objects is a JSON object of keys and values")
	}
	more, err := readPairs(cmd, some)
	maps.Copy(objects, more)
	return objects, err
}

func (f *callFlags) operation(cmd *cobra.Command, module, function string) (*object.Operation, error) {
	args, err := readJSON(cmd, f.args)
	if err != nil {
		return nil, err
	}
	names := slices.Concat(f.write, f.read)
	if len(names) == 0 || len(names) > object.MaxKeys {
		return nil, fmt.Errorf("name 1 to %d keys with --write and --read", object.MaxKeys)
	}
	op := &object.Operation{Writes: uint8(len(f.write)), Call: &object.Call{Module: module, Function: function, Args: stored(args)}}
	for _, name := range names {
		key, err := object.ParseKey(name)
		if err != nil {
			return nil, err
		}
		if slices.Contains(op.Keys, key) {
			return nil, fmt.Errorf("the key %q is named twice", key)
		}
		op.Keys = append(op.Keys, key)
	}
	return op, nil
}

// stored is valid JSON as a proxy would keep it: compact, and empty for null.
func stored(value json.RawMessage) []byte {
	var compact bytes.Buffer
	if json.Compact(&compact, value) != nil || compact.String() == "null" {
		return nil
	}
	return compact.Bytes()
}

func try(path string, ctx object.Context, op *object.Operation, objects map[string]json.RawMessage) (*trial, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	module, err := procedure.Compile(op.Call.Module, string(source))
	if err != nil {
		return nil, err
	}
	if !module.Has(op.Call.Function) {
		return nil, fmt.Errorf("%s has no procedure %q", path, op.Call.Function)
	}
	values := make([]object.Value, len(op.Keys))
	for i, key := range op.Keys {
		if value := stored(objects[string(key)]); value != nil {
			values[i] = object.Value{Version: 1, JSON: value}
		}
	}
	effects := module.RunIn(ctx, op, values)
	if effects.Outcome.Status != object.Succeeded {
		return nil, &client.Error{Outcome: client.Rejected, Code: "rejected", Detail: effects.Outcome.Detail, Faulty: effects.Outcome.Error}
	}
	t := &trial{Result: orNull(effects.Outcome.Result), Changed: []string{}, Objects: objects}
	for _, put := range effects.Puts {
		key := string(op.Keys[put.Key])
		t.Changed, objects[key] = append(t.Changed, key), orNull(put.Value)
	}
	for _, f := range effects.Outcome.FollowUps {
		t.FollowUps = append(t.FollowUps, api.DescribeFollowUp(f))
	}
	return t, nil
}

func orNull(value []byte) json.RawMessage {
	if len(value) == 0 {
		return json.RawMessage("null")
	}
	return value
}

func (t *trial) describe(w io.Writer) {
	fmt.Fprintf(w, "%s\n", t.Result)
	for _, key := range t.Changed {
		fmt.Fprintf(w, "%s = %s\n", key, t.Objects[key])
	}
	printFollowUps(w, t.FollowUps)
}
