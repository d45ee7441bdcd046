package importer

import (
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

func TestAHeaderInAnotherCaseOrPlaceIsNoRow(t *testing.T) {
	if knownbug.Fails(t, 1565, `a header is imported`) {
		return
	}
	for header, table := range map[string]string{"ID": "id,name,price\n1,a,5\nID,Price,Name\n2,6,b\n", "price": "Id,Summer Fest\nprice,id\n5,a\n"} {
		_, err := importsTo(t, table, func(key, value string) bool {
			if key == header {
				t.Errorf("a header is imported as %s", value)
			}
			return true
		})().Run(t.Context())
		t.Log("it ends with", err)
	}
}
