package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/shell/plaintext/saved"
)

// describe has a line for each row, and one for an error.
func describe(s Source) string {
	var all strings.Builder
	err := s.Each(func(row Row) error {
		if row.Problem != nil {
			fmt.Fprintf(&all, "line %d: %v\n", row.Line, row.Problem)
		} else {
			fmt.Fprintf(&all, "%s %s\n", row.Key, row.Value)
		}
		return nil
	})
	if err != nil {
		fmt.Fprintln(&all, err)
	}
	return all.String()
}

func seats(path string) Source {
	return Source{Path: path, Key: "seat/{id}", Cells: Cells{Types: map[string]string{"price": "number", "on_sale": "date"}}}
}

func TestATableIsTheSameHoweverItWasSaved(t *testing.T) {
	const want = `seat/007 {"id":"007","price":1250.5,"on_sale":"2027-03-14","note":"Café; \"quiet\", dark"}` + "\n" +
		`seat/8 {"id":"8","price":null,"on_sale":"2027-03-15","note":""}` + "\n"
	const note = `"Café; ""quiet"", dark"`
	for name, text := range map[string]string{
		"clean":     "id,price,on_sale,note\n007,1250.5,2027-03-14," + note + "\n8,,2027-03-15,",
		"German":    "sep=;\nID;Price;On sale;note\n007;1.250,50;14.03.2027;" + note + "\n8;;15.3.2027;",
		"American":  "id, price, on_sale, note\n\"=\"\"007\"\"\", \"1,250.50\", 3/14/2027 0:00, " + note + "\n8, , \"Mar 15, 2027\",",
		"tabs":      "id\tprice\ton_sale\tnote\n007\t1 250.5\t14-Mar-2027\t" + note + "\n8\t\t2027/03/15\t",
		"a report":  "Seats of the 5\" stand,,,,\n,,,,\nid,price,on_sale,note,\n007,1250.5,2027-03-14," + note + ",\n\n,,,,\nid,price,on_sale,note,\n8,,2027-03-15,,\n,,,,",
		"Macintosh": "id,price,on_sale,note\r007,1250.5,2027-03-14," + note + "\r8,,2027-03-15,",
	} {
		saved.Each(t, name+".csv", text, func(t *testing.T, path string) {
			if got := describe(seats(path)); got != want {
				t.Errorf("%s gives\n%s", name, got)
			}
		})
	}
}

func TestEachBadRowIsNamed(t *testing.T) {
	const header = "A title\nid,price,on_sale,note\n1,2,,\"two\nlines\"\n"
	for text, says := range map[string]string{
		"2,1.234,,":          "line 5: price is \"1.234\", which may be 1.234 or 1234: say --decimal",
		"2,12 EUR,,":         "line 5: price is \"12 EUR\", which is not a number",
		"2,,01/02/2027,":     "say --dates dmy",
		"2,,14/03/27,":       "four digits",
		"1,,,":               "line 5: line 3 has the key seat/1 too",
		",3,,":               "line 5: the key needs {id}",
		"1.2E+11,,,":         "line 5: ",
		"2,3":                "line 5: the row ends before the column \"on_sale\"",
		"2,3,,quiet, dark":   "line 5: column 5 has \"dark\"",
		"2,3,,Caf\xe9":       "line 5: this is not UTF-8",
		"Total,2,,":          "line 5: \"Total\" looks like a row of totals",
		"2,3,,5\" nail":      "line 5: bare \"",
		"2,3,,\"open\n3,4,,": "line 5: extraneous or missing \"",
	} {
		path := filepath.Join(t.TempDir(), "seats.csv")
		if err := os.WriteFile(path, []byte(header+text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := describe(seats(path)); !strings.Contains(got, says) {
			t.Errorf("%q gives\n%s", text, got)
		}
	}
}

func TestOptionsSettleWhatCouldBeReadTwoWays(t *testing.T) {
	s := seats(filepath.Join(t.TempDir(), "seats.csv"))
	s.Decimal, s.Dates, s.Encoding = ",", "dmy", "windows-1252"
	if err := os.WriteFile(s.Path, []byte("id;price;on_sale;note\n1;1.234;01/02/2027;Caf\xe9\n2;9223372036854775807;;"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := describe(s); !strings.Contains(got, `"price":1234,"on_sale":"2027-02-01","note":"Café"`) || !strings.Contains(got, ":9223372036854775807,") {
		t.Error(got)
	}
}

func TestAByteOrderMarkOutranksTheNamedEncoding(t *testing.T) {
	s := Source{Path: filepath.Join(t.TempDir(), "seats.csv"), Key: "seat/{id}", Encoding: "windows-1252"}
	if err := os.WriteFile(s.Path, []byte("\ufeffnote,id\nCafé,1"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := describe(s); !strings.Contains(got, `"note":"Café"`) {
		t.Error(got)
	}
}

func TestLinesOfJSON(t *testing.T) {
	saved.Each(t, "a.jsonl", "{\"key\": \"a\", \"value\": [1, 9007199254740993]}\n\n{\"key\":\"b\"}\n{\"id\":7}", func(t *testing.T, path string) {
		plain, keyed := describe(Source{Path: path}), describe(Source{Path: path, Key: "k/{id}"})
		if !strings.HasPrefix(plain, "a [1,9007199254740993]\nline 3: b needs a value") || !strings.Contains(plain, "line 4: a line has") {
			t.Error(plain)
		}
		if !strings.HasPrefix(keyed, "line 1: the key needs {id}") || !strings.HasSuffix(keyed, "k/7 {\"id\":7}\n") {
			t.Error(keyed)
		}
	})
}

func TestStrayQuotesMergeNoRows(t *testing.T) {
	for _, separator := range []string{"\t", "|"} {
		for text, want := range map[string]string{
			"id,title,price\n1,\"Live,5\n2,Poster,6\n3,Vinyl 12\",7\n4,Cap,8": "a quote opens a cell that runs on",
			"id,price,title\n1,5,\"Live\n2,7,Vinyl 12\"":                      "a quote opens a cell that runs on",
			"id,title,note\n1,Poster,\"Live\n2,Vinyl 12\",":                   "a quote opens a cell that runs on",
			"title,id,note\nPoster,1,\"Live\nVinyl 12\",2,red":                "a quote opens a cell that runs on",
			"id,title,price\n1,\"Two\nlines\",5":                              `"title":"Two\nlines","price":"5"`,
		} {
			path := filepath.Join(t.TempDir(), "goods.tsv")
			if err := os.WriteFile(path, []byte(strings.ReplaceAll(text, ",", separator)), 0o600); err != nil {
				t.Fatal(err)
			}
			if got := describe(Source{Path: path, Key: "goods/{id}"}); !strings.Contains(got, want) {
				t.Errorf("%q with %q gives\n%s", text, separator, got)
			}
		}
	}
}

func TestBytesThatTheNamedEncodingLacksMakeABadRow(t *testing.T) {
	for _, encoding := range []string{"shift_jis", "utf-8"} {
		s := Source{Path: filepath.Join(t.TempDir(), "names.csv"), Key: "name/{id}", Encoding: encoding}
		if err := os.WriteFile(s.Path, []byte("id,name\n1,M\xffller\n2,Miller"), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := describe(s); !strings.HasPrefix(got, "line 2: this is not "+encoding) || !strings.Contains(got, "Miller") {
			t.Error(got)
		}
	}
}

func TestWhatWouldBeMisreadIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"ID,Summer,n,j\nid,price,n,j\n7,1,1,1": "line 2 looks like a header",
		"id,n,j\nn,id,j\n2,3,1":                "line 2 looks like a header",
		"id,n,j\nid,n,j,\n2,1,1,":              `2 {"id":"2"`,
		"id,n,j\nID,1,1":                       `ID {"id":"ID"`,
		"id;n;j\n1;1.234 567;1":                `line 2: n is "1.234 567", which is not a number`,
		"id;n;j\n1;1 234 567,5;1":              `1 {"id":"1","n":1234567.5`,
		"id,n,j\n1,1," + `"""\ud83d"""`:        "line 2: j is ",
		"id,n,j\n1,1," + `"{""a"":1,""a"":2}"`: "line 2: j is ",
	} {
		s := Source{Path: filepath.Join(t.TempDir(), "rows.csv"), Key: "{id}", Cells: Cells{Types: map[string]string{"n": "number", "j": "json"}}}
		if err := os.WriteFile(s.Path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := describe(s); !strings.HasPrefix(got, want) {
			t.Errorf("%q gives\n%s", text, got)
		}
	}
}
