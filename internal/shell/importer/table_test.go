package importer

import (
	"strings"
	"testing"
)

func TestAHeaderInAnotherCaseOrPlaceIsNoRow(t *testing.T) {
	for table, stops := range map[string]bool{
		"id,name,price\n1,a,5\nID,Price,Name\n2,6,b\n": true,
		"id,name,price\n1,a,5\nCost,ID,Name\n6,2,b\n":  true,
		"Id,Summer Fest\nprice,id\n5,a\n":              true,
		"Id,Summer Fest\nHall,A\nprice,id\n5,a\n":      true,
		"id,name\nID,Indonesia\n":                      false,
		"id,country\n1,ID\n":                           false,
	} {
		_, err := importsTo(t, table, func(string, string) bool { return true })().Run(t.Context())
		if (err != nil) != stops || stops && !strings.Contains(err.Error(), "looks like a header") {
			t.Errorf("%q ends with %v", table, err)
		}
	}
}
