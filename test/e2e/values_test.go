package e2e

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/dev"
)

const copySource = `
def copy(objects, args, ctx):
    objects[0].value = args
    ctx.later(3600, "awkward.copy", write=[objects[0].key], args=args["a"]["a"])
`

func TestValuesAtEveryLimitAreRestoredAndRead(t *testing.T) {
	t.Parallel()
	deepest := strings.Repeat(`{"a":`, procedure.MaxDepth) + "[]" + strings.Repeat("}", procedure.MaxDepth)
	values := map[string]string{
		"v/deep":    deepest,
		"v/numbers": "[-0,1e999999,1E-400," + strings.Repeat("9", 5000) + "]",
		"v/text":    `{"":"\u0000 \ud83d\ude00 \/ \\ \n <` + "\u2028\u0085\ufffd\x7f" + `"}`,
		"v/large":   `"` + strings.Repeat("<", object.MaxValueBytes-2) + `"`,
		"v/../" + strings.Repeat("k", object.MaxKeyBytes-len("v/../")): "false",
	}
	ctx, dir := within(t), filepath.Join(t.TempDir(), "backup")
	old := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	api := old.at(old.Processes()[0].Name)
	for key, value := range values {
		_, err := api.Put(ctx, key, json.RawMessage(value))
		check(t, err)
	}
	for _, name := range []string{"awkward", "second", "third"} { // as much as a setup takes
		_, err := api.Deploy(ctx, name, copySource+"#"+strings.Repeat("<", procedure.MaxSourceBytes-len(copySource)-1))
		check(t, err)
	}
	_, err := api.Call(ctx, "awkward.copy", client.Call{Write: []string{"v/copied"}, Args: json.RawMessage(deepest)})
	check(t, err)
	values["v/copied"] = deepest
	old.admin().types("backup "+dir, 0, "1 follow-ups")
	old.Stop()

	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	c.admin().types("restore "+dir, 0, "are restored")
	api = c.at(c.Processes()[0].Name)
	listed, watched := map[string]string{}, map[string]string{}
	for key, value := range values {
		expect(t, api, key, value)
	}
	for o, err := range api.Objects(ctx, "v/") {
		check(t, err)
		listed[o.Key] = string(o.Value)
	}
	for e, err := range api.Watch(ctx, slices.Collect(maps.Keys(values))...) {
		check(t, err)
		if e.Exists() {
			watched[e.Key] = string(e.Value)
		}
		if len(watched) == len(values) {
			break
		}
	}
	if !maps.Equal(listed, values) || !maps.Equal(watched, values) {
		t.Errorf("a listing has %.60v, and a watch %.60v", listed, watched)
	}
	c.admin().types("follow-ups list --state pending --json", 0, `"args":`+deepest[len(`{"a":{"a":`):len(deepest)-len("}}")])
}
