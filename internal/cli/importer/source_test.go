package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/shell/plaintext/saved"
)

// describe has a line for each row that is not skipped, and one for an error.
func describe(s Source) string {
	var all strings.Builder
	err := s.Each(func(row Row) error {
		if row.Skipped {
			return nil
		} else if row.Problem != nil {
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

func describeFile(t *testing.T, s Source, text string) string {
	s.Path = filepath.Join(t.TempDir(), s.Path)
	if err := os.WriteFile(s.Path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return describe(s)
}

// Each line that has anything must give an object, or be named.
func TestNoLineIsLeftOutWithoutAWord(t *testing.T) {
	for text, want := range map[string]string{
		"id\nDE\nID\nI-D\nFR":                         "DE;ID;I-D;FR",
		"id,\nDE,\nID,":                               "DE;ID",
		"id\nDE\nid\nFR":                              "DE;skipped 3;FR",
		"DE\nID\nFR":                                  "skipped 1;FR",
		"\n\nid,name\nDE,a\n\n,\nID,Name\nFR,b":       "DE;skipped 7;FR",
		"code,name\nDE,a\nid,name\nFR,b":              "skipped 1;skipped 2;FR",
		"| id | name |\n|:---|---:|\n| DE | a |":      "skipped 2;DE",
		"id,n\n====,==\n-,-\nDE,-":                    "skipped 2;skipped 3;DE",
		"id,name\nSum,Anna\nSuma,Bo":                  "Sum;Suma",
		"id,n\nDE,1\nSum,1\nGesamt,1\nSub-total:,all": "DE;line 3;line 4;line 5",
		"name,id\na,1\n合計,1 250":                      "1;line 3",
	} {
		s := Source{Path: filepath.Join(t.TempDir(), "rows.csv"), Key: "{id}"}
		if err := os.WriteFile(s.Path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var got []string
		err := s.Each(func(row Row) error {
			switch {
			case row.Skipped:
				got = append(got, fmt.Sprint("skipped ", row.Line))
			case row.Problem != nil:
				got = append(got, fmt.Sprint("line ", row.Line))
			default:
				got = append(got, row.Key)
			}
			return nil
		})
		if err != nil || strings.Join(got, ";") != want {
			t.Errorf("%q gives %q: %v", text, got, err)
		}
	}
}

func TestANumberMakesOneKeyHoweverItIsSpelt(t *testing.T) {
	const rounded = "may have lost digits"
	for number, want := range map[string]string{
		"7": "k/7 ", "7.0": "k/7 ", "7.00": "k/7 ", "7e0": "k/7 ", "0.7E+1": "k/7 ", "700e-2": "k/7 ", "-7.0": "k/-7 ", "-0": "k/0 ", "-0.0": "k/0 ",
		"70": "k/70 ", "70.0": "k/70 ", "7.50": "k/7.5 ", "7e-3": "k/0.007 ", "12345678901234567890": "k/12345678901234567890 ",
		"1.23457E+11": rounded, "1e3": rounded, "9007199254740992.0": rounded, "1.234567890123456789e18": rounded, "1e99999999999999999999": rounded,
	} {
		lines := describeFile(t, Source{Path: "a.jsonl", Key: "k/{id}"}, `{"id": `+number+"}")
		table := describeFile(t, Source{Path: "a.csv", Key: "k/{id}", Cells: Cells{Types: map[string]string{"id": "number"}}}, "id\n"+number)
		if !strings.Contains(lines, want) || !strings.Contains(table, want) {
			t.Errorf("%s gives %s and %s", number, lines, table)
		}
	}
	for _, c := range []struct{ kind, cell, want string }{
		{"", "7.0", "--type id=number"}, {"", "1.2E11", "--type id=number"}, {"text", "7.0", "k/7.0 "}, {"", "1.10", "k/1.10 "}, {"", "007", "k/007 "}, {"", "1e3", "k/1e3 "},
	} {
		s := Source{Path: "a.csv", Key: "k/{id}", Cells: Cells{Types: map[string]string{"id": c.kind}}}
		if got := describeFile(t, s, "id\n"+c.cell); !strings.Contains(got, c.want) {
			t.Errorf("%v gives %s", c, got)
		}
	}
}

func TestUTF8IsNotReadAsAnotherEncoding(t *testing.T) {
	far := strings.Repeat("\n", 2*headBytes)
	for _, c := range []struct{ encoding, rows, want string }{
		{"windows-1252", "1,Zoë", "line 2 is UTF-8"},
		{"latin1", "1,Zo\xeb\n2,José\n", "line 3 is UTF-8"},
		{"windows-1251", "1,a" + far + "2,Иван\n3,b\n", fmt.Sprintf("line %d is UTF-8", 2*headBytes+2)},
		{"shift_jis", "1,a\n2,Zoë\n3,b", "line 3 is UTF-8"},
		{"shift_jis", "1,\x93\x8c\n2,山田太郎", "line 3 is UTF-8"},
		{"gbk", "1,\xd5\xc5\n2,\xc2\xac", `"name":"卢"`}, // which is valid UTF-8 by chance
		{"windows-1252", "1,Zo\xeb\n2,a", `"name":"Zoë"`},
		{"utf8", "1,Zoë", `"name":"Zoë"`},
	} {
		got := describeFile(t, Source{Path: "a.csv", Key: "{id}", Encoding: c.encoding}, "id,name\n"+c.rows)
		if !strings.Contains(got, c.want) || strings.Contains(got, "is UTF-8") != strings.Contains(c.want, "is UTF-8") {
			t.Errorf("%.30q in %s gives %s", c.rows, c.encoding, got)
		}
	}
	if got := describeFile(t, Source{Path: "a.jsonl", Encoding: "latin1"}, `{"key":"a","value":"Zoë"}`); !strings.Contains(got, "line 1 is UTF-8") {
		t.Error(got)
	}
}

func TestNoSpellingChangesARowWithoutAWord(t *testing.T) {
	number := func(column string) map[string]string { return map[string]string{column: "number"} }
	for _, c := range []struct {
		cells      Cells
		text, want string
	}{
		{Cells{Types: number("ID")}, "id\n7.0", "k/7 "},
		{Cells{Types: number("ID")}, "id\n9007199254740992.0", "may have lost digits"},
		{Cells{Types: map[string]string{"n": "number", "N": "text"}}, "id,n\n1,007", "two types"},
		{Cells{Types: number("n"), Decimal: ","}, "id;n\n1;1.234E+3", "is not a number"},
		{Cells{Types: number("n")}, "id;n\n1;1.234E+3", `"n":1.234E+3`},
		{Cells{}, "id,n\r1,\"a\r\nb\"\r2,c", `"n":"a\nb"`},
		{Cells{}, "\"a\rtitle\"\r\nid,n\r\n1", "line 4: the row ends"},
		{Cells{}, "id,n\n1,a\r2,\r", "line 2: a cell has a carriage return"},
		{Cells{}, "id,n\r0,a" + strings.Repeat("\r\n", 3*headBytes) + "1", fmt.Sprintf("line %d:", 3*headBytes+2)},
	} {
		if got := describeFile(t, Source{Path: "a.csv", Key: "k/{id}", Cells: c.cells}, c.text); !strings.Contains(got, c.want) {
			t.Errorf("%.40q with %v gives %s", c.text, c.cells, got)
		}
	}
}
