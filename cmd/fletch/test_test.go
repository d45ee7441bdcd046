package main

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/cli/testrunner"
	"github.com/halden-market/fletch/internal/shell/plaintext/saved"
)

// inFolder goes to a new folder with some files, which are names and texts in turn.
func inFolder(t *testing.T, files ...string) {
	t.Chdir(t.TempDir())
	for i := 0; i < len(files); i += 2 {
		if err := os.MkdirAll(filepath.Dir(files[i]), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(files[i], []byte(files[i+1]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func expectLine(t *testing.T, line string, code int, says ...string) {
	t.Helper()
	expectRun(t, "", strings.Fields(line), code, says...)
}

func testReport(t *testing.T, args ...string) (report testrunner.Report) {
	t.Helper()
	var out bytes.Buffer
	root := newRoot()
	root.SetArgs(append(args, "--json"))
	root.SetOut(&out)
	failure := root.ExecuteContext(t.Context())
	if err := json.Unmarshal(out.Bytes(), &report); err != nil || (failure != nil) != (report.Failed > 0) {
		t.Fatalf("%v, and %v in\n%s", failure, err, &out)
	}
	return report
}

const raceModule = `def start(objects, args, ctx):
    for name in "abc".elems():
        ctx.later(1, "race.finish", write = ["order"], args = name)

def finish(objects, name):
    print("finishing", name)
    objects[0].value = (objects[0].value or "") + name
`

func TestAFailureIsReplayedByItsSeed(t *testing.T) {
	inFolder(t, "it's here/race.star", raceModule, "it's here/race_test.star", `def test_c_is_never_first(t):
    t.call("race.start", write = ["order"])
    t.advance(1)
    t.true(t.get("order")[0] != "c")

def test_nothing_is_drawn(t):
    t.call("race.finish", write = ["order"], args = "a")
`)
	report := testReport(t, "test")
	first, plain := report.Tests[0], report.Tests[1]
	if first.Status != testrunner.Failed || first.Runs < 2 || first.Seed != uint64(first.Runs) || plain.Status != testrunner.Passed || plain.Runs != 1 {
		t.Fatalf("%+v", report)
	}
	replay := regexp.MustCompile(`^fletch test 'it'\\''s here/race_test.star' --run '(.*)' --seed (\d+)$`).FindStringSubmatch(first.Replay)
	if replay == nil {
		t.Fatal(first.Replay)
	}
	again := testReport(t, "test", first.File, "--run", replay[1], "--seed", replay[2]).Tests
	if len(again) != 1 || again[0].Runs != 1 || again[0].Text() != first.Text() {
		t.Errorf("the replay has %+v, and the first run %+v", again, first)
	}
	expectLine(t, "test --seed 1", 0, "2 passed, 0 failed")
	expectLine(t, "test -k nothing -v", 0, "ok   it's here/race_test.star test_nothing_is_drawn (1 seed", "race.star:6: finishing a", "1 passed")
}

func TestARunThatTestsNothingFails(t *testing.T) {
	inFolder(t, "a/race.star", raceModule, "b/x_test.star", "def test_x(t): pass", "c/x_test.star", "def check_x(t): pass",
		"a/node_modules/y_test.star", "def test_y(t): pass", "a/.git/y_test.star", "def test_y(t): pass")
	expectLine(t, "test a", 1, "no tests", "hint:")
	expectLine(t, "test b a", 1, "no tests")
	expectLine(t, "test b --run y", 1, "no name matches y")
	expectLine(t, "test b c", 1, "the file has no tests", "1 passed, 1 failed")
	expectLine(t, "test a/race.star", 1, "end in _test.star")
	expectLine(t, "test d", 1, "no such file")
	expectLine(t, "test b --seeds 0", 1, "at least 1")
	expectLine(t, "test b --run (", 1, "--run")
	expectLine(t, "test b --junit no/such/report.xml", 1, "no such file")
	expectLine(t, "test b ./b/x_test.star", 0, "1 passed")
}

func TestUsersTextStaysTextInEveryReport(t *testing.T) {
	const markup = `]]></failure><x a="&amp;">`
	inFolder(t, "<a&b>_test.star", "def test_x(t):\n    print('"+markup+`\x1b[2J\x00\tЖ')`+"\n    fail('"+markup+"')\n"+
		"def test_y(t): t.skip('"+markup+"')\ndef test_z(t): pass\n", "b_test.star", "def test_x(t)")
	expectLine(t, "test --junit report.xml", 1, markup+`\x1b[2J\x00`+"\tЖ", "1 passed, 2 failed, 1 skipped")
	type note struct {
		Message string `xml:"message,attr"`
		Details string `xml:",chardata"`
	}
	var report struct {
		Tests    int `xml:"tests,attr"`
		Failures int `xml:"failures,attr"`
		Errors   int `xml:"errors,attr"`
		Cases    []struct {
			File    string `xml:"file,attr"`
			Failure note   `xml:"failure"`
			Skipped note   `xml:"skipped"`
			Error   note   `xml:"error"`
			Printed string `xml:"system-out"`
		} `xml:"testsuite>testcase"`
	}
	text, _ := os.ReadFile("report.xml")
	if err := xml.Unmarshal(text, &report); err != nil || len(report.Cases) != 4 || report.Tests != 4 || report.Failures != 1 || report.Errors != 1 {
		t.Fatalf("%v in\n%s", err, text)
	}
	failed := report.Cases[0]
	if failed.File != "<a&b>_test.star" || failed.Failure.Message != "fail: "+markup || !strings.Contains(failed.Failure.Details, "--seed 1") ||
		failed.Printed != "<a&b>_test.star:2: "+markup+`\x1b[2J\x00`+"\tЖ\n" || report.Cases[1].Skipped.Message != markup || report.Cases[3].Error.Message == "" {
		t.Errorf("%+v", report)
	}
	if printed := testReport(t, "test").Tests[0].Printed[0].Text; printed != markup+"\x1b[2J\x00\tЖ" {
		t.Errorf("the JSON has %q", printed)
	}
}

func TestTestsAndTheirFilesMayBeSavedInAnyForm(t *testing.T) {
	const test = "def test_x(t):\n    t.deploy(MODULE, module = 'm')\n    t.equal(t.call('m.f', read = ['k']), read_json(FIXTURE))\n"
	saved.Each(t, "m.star", "def f(objects, args):\n    return {'name': 'Zoë'}\n", func(t *testing.T, module string) {
		expectLine(t, "try "+module+" f -r k", 0, `{"name":"Zoë"}`)
		saved.Each(t, "want.json", "{\n\"name\": \"Zoë\"\n}\n", func(t *testing.T, fixture string) {
			saved.Each(t, "x_test.star", strings.NewReplacer("MODULE", "'"+module+"'", "FIXTURE", "'"+fixture+"'").Replace(test), func(t *testing.T, path string) {
				expectLine(t, "test "+path, 0, "1 passed")
			})
		})
	})
}

// A cluster refuses each of these, so neither command may turn it into something else and go on.
func TestWhatAClusterRefusesIsNotMended(t *testing.T) {
	const echo = "def echo(objects, args, ctx):\n    return [objects[0].value, args, ctx.caller]\n"
	for name, value := range map[string]string{
		"Windows-1252": "\"Zo\xeb\"", "Windows-1252 in a name": "{\"Zo\xeb\":1}", "half a surrogate pair": `"\ud83d"`, "a name twice": `{"a":1,"a":2}`,
	} {
		t.Run(name, func(t *testing.T) {
			inFolder(t, "m.star", echo, "value.json", value, "objects.json", `{"k":`+value+"}", "m_test.star", "def test_x(t): read_json('value.json')")
			for _, flag := range []string{"--args @value.json", "--args " + value, "--set k=@value.json", "--objects @objects.json"} {
				expectLine(t, "try m.star echo -r k "+flag, 1, "JSON")
			}
			expectLine(t, "test", 1, "value.json is not JSON")
		})
	}
	inFolder(t, "m.star", echo, "old.star", "# Zo\xeb\n"+echo, "old_test.star", "def test_x(t): pass", "x_test.star", "def test_x(t): print('Zo\xeb')")
	expectLine(t, "try old.star echo -r k", 1, "old.star is not UTF-8")
	expectLine(t, "try m.star echo -r k --as sub=Zo\xeb", 1, "UTF-8")
	expectLine(t, "try m.star echo -r k --as role=staff", 1, `needs a "sub"`)
	expectLine(t, "try m.star echo -r k --set k=\""+strings.Repeat("x", 256<<10)+"\"", 1, "at most 262144 bytes")
	expectLine(t, "test", 1, "old.star is not UTF-8", "x_test.star is not UTF-8")
}

func TestTryShowsWhatIsPrintedAndAStack(t *testing.T) {
	inFolder(t, "src/m.v2.star", "def _half(n):\n    return n // 0\n\ndef f(objects, args):\n    print('args:', args)\n    return _half(args)\n")
	expectLine(t, "try src/m.v2.star f -r k -a 4 --module m", 4, "src/m.v2.star:5: args: 4\n", "src/m.v2.star:6: in f\n    return _half(args)\nsrc/m.v2.star:2: in _half")
}

func TestAMissingProcedureIsFoundWithoutRunningItsLine(t *testing.T) {
	const source = "def f(objects, args, ctx):\n    if args:\n        ctx.later(0, 'a.expier', write = ['k'])\n"
	inFolder(t, "a.star", source, "a_test.star", "def test_x(t): pass", "b.star", source, "other.star", "def expire(objects, args): pass",
		"b_test.star", "def test_x(t):\n    t.deploy('other.star', module = 'a')\n    t.deploy('b.star')\n")
	expectLine(t, "try a.star f -r k", 1, "a.star:3:22: later: module a has no procedure expier")
	expectLine(t, "test", 1, "cannot be deployed: a.star:3:22", "b_test.star:3: in test_x", "deploy that first")
}

func TestADeployNotesTheModulesThatItNamesAndTheClusterLacks(t *testing.T) {
	inFolder(t, "a.star", "def f(objects, args, ctx):\n    ctx.later(0, 'a.f')\n    ctx.later(0, 'there.f')\n    ctx.later(0, 'shpo.f')\n")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"module":"a","version":1,"modules":[{"module":"there"}]}`)
	}))
	defer server.Close()
	t.Setenv("FLETCH_TOKEN", "secret")
	var notes bytes.Buffer
	root := newRoot()
	root.SetArgs([]string{"deploy", "a.star", "--url", server.URL})
	root.SetOut(io.Discard)
	root.SetErr(&notes)
	if err := root.ExecuteContext(t.Context()); err != nil || notes.String() != "a.star:4:18 schedules shpo.f, which will fail while no module shpo is deployed.\n" {
		t.Errorf("%v, with the notes %q", err, &notes)
	}
}

func TestLoadedFilesKeepTheirPathsAndLines(t *testing.T) {
	inFolder(t,
		"shop/shop.star", "load('../lib/money.star', 'fee')\n\ndef price(objects, args):\n    return fee(args)\n",
		"lib/money.star", "def fee(cents):\n    print(zfill(7, 3))\n    return round(sum(cents) / 10)\n",
		"shop/shop_test.star", "load('../lib/money.star', 'fee')\n\ndef test_x(t):\n    t.equal(fee([20, 6]), 3)\n    t.call('shop.price', read = ['k'], args = json.decode('1'))\n")
	expectLine(t, "try shop/shop.star price -r k -a [20,6]", 0, "lib/money.star:2: 007\n3\n")
	expectLine(t, "test", 1, "shop/shop_test.star:5: in test_x", "shop/shop.star:4: in price", "    lib/money.star:3: in fee\n        return round(sum(cents) / 10)")
	expectLine(t, "bundle shop/shop.star", 0, "-- shop.star --\nload(", "\n-- ../lib/money.star --\ndef fee")
	inFolder(t, "bad.star", "load('a.star', 'x')\ndef f(:")
	expectLine(t, "bundle bad.star", 1, "bad.star:2:8")
	saved.Each(t, "saved.star", "NAME = 'Zoë'\n", func(t *testing.T, path string) {
		t.Chdir(filepath.Dir(path))
		if err := os.WriteFile("m.star", []byte("load('saved.star', 'NAME')\ndef f(objects, args): return NAME\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		expectLine(t, "try m.star f -r k", 0, `"Zoë"`)
	})
}

func TestFletchsOwnSourceIsNoPartOfAProject(t *testing.T) {
	inFolder(t, "x_test.star", "def test_x(t): pass", "fletch-src/y_test.star", "def test_y(t): fail()",
		"fletch-src/go.mod", "module github.com/halden-market/fletch\r\n\r\ngo 1.26\r\n",
		"own/go.mod", "module example.com/own\n", "own/z_test.star", "def test_z(t): pass")
	expectLine(t, "test", 0, "2 passed, 0 failed")
	expectLine(t, "test fletch-src", 1, "0 passed, 1 failed")
}
