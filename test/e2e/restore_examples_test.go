package e2e

import (
	"testing"

	"github.com/halden-market/fletch/examples/storefront"
)

// Bug 1037.
func TestARefusedRestoreLeavesTheExamplesUntouched(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	regions := []storefront.Region{{Name: "osaka", URLs: []string{c.Process("osaka-1").URL}}}
	_, err := storefront.Open(within(t), storefront.Config{Origin: "http://127.0.0.1:1", AdminToken: c.Token, Regions: regions})
	check(t, err)
	admin, restore := c.admin(), "restore "+writeFile(t, "items.jsonl", `{"key":"seat","value":"sold"}`)
	admin.types("feed create orders --prefix order/", 0, "")
	before := admin.types("list", 0, "show/")
	admin.types(restore, 1, "has a change feed")
	if after := admin.types("list", 0, ""); after != before {
		t.Errorf("of %q, it has left %q", before, after)
	}
}
