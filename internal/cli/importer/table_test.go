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
		expectStop(t, table, stops)
	}
}

func TestARowWithAPlainKeyMayNameColumns(t *testing.T) {
	for table, stops := range map[string]bool{
		"id,proof\n7,id\n":                            false,
		"id,proof\nA1,card\nA2,id\n":                  false,
		"id,login\nbo:40example.com,id\n":             false,
		"id,phone,first,second\nSKU-123,5,Phone,ID\n": false,
		"id,2027\n1,5\n2027,id\n6,2\n":                true,
		"id,q1\n1,5\nQ1,ID\n6,2\n":                    true,
		"id,2026,name\n1,5,a\nid,2027,name\n2,6,b\n":  true,
		"Id,Summer Fest\nprice 2027,id\n5,a\n":        true,
	} {
		expectStop(t, table, stops)
	}
}

func expectStop(t *testing.T, table string, stops bool) {
	t.Helper()
	_, err := importsTo(t, table, func(string, string) bool { return true })().Run(t.Context())
	if (err != nil) != stops || stops && !strings.Contains(err.Error(), "looks like a header") {
		t.Errorf("%q ends with %v", table, err)
	}
}
