package procedure

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"
)

// bundleOf takes names and texts in turn, the module's own file first.
func bundleOf(files ...string) (string, error) {
	return Bundle(files[0], files[1], func(name string) ([]byte, error) {
		for i := 0; i < len(files); i += 2 {
			if files[i] == name {
				return []byte(files[i+1]), nil
			}
		}
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	})
}

func TestAModuleOfSeveralFilesIsOneSource(t *testing.T) {
	source, err := bundleOf(
		"shop.star", "load('lib/money.star', 'fee', cut = 'share')\nload('./lib/../../rates.star', 'RATES')\n"+define("return [fee(args), cut(args), RATES]"),
		"lib/money.star", "load('../../rates.star', 'RATES')\r\ndef fee(cents):\r\n    return cents // RATES[0]\r\ndef share(cents):\r\n    return cents == 1 and RATES.append(1)",
		"../rates.star", "RATES = [10]\n",
		"unused.star", "(",
	)
	if err != nil || !strings.HasPrefix(source, "-- shop.star --\nload(") || strings.Count(source, "RATES = ") != 1 {
		t.Fatalf("%v:\n%s", err, source)
	}
	if again, err := bundleOf("shown.star", source); again != source {
		t.Errorf("a bundle is bundled as %q, %v", again, err)
	}
	for _, source := range []string{source, strings.ReplaceAll(strings.ReplaceAll(source, "\r", ""), "\n", "\r\n")} {
		module := mustCompile(t, source)
		module.idle = nil // so that a call makes a machine of its own
		for args, want := range map[string]string{
			"250": "[25,false,[10]]", `"a"`: "rejected: lib/money.star:3:18: unknown binary op: string // int", "1": "rejected: lib/money.star:5:39: append: cannot append to frozen list",
		} {
			if got := show(call(module, args)); got != want {
				t.Errorf("with %s: got %s, want %s", args, got, want)
			}
		}
		if got := fmt.Sprint(module.Procedures()); got != "[f]" {
			t.Errorf("the procedures are %s", got)
		}
	}
}

func TestAFileThatLoadsNothingIsItsOwnSource(t *testing.T) {
	const text = "TEXT = '''\n-- other.star --\n'''\ndef f(objects, args): return TEXT"
	source, err := bundleOf("my shop", text)
	if got := show(call(mustCompile(t, source), "")); err != nil || source != text || got != `"\n-- other.star --\n"` {
		t.Errorf("%q, %v, %s", source, err, got)
	}
}

func TestAFileThatDoesNotParseIsLeftForTheClusterToRefuse(t *testing.T) {
	if source, err := bundleOf("m.star", "def f(:"); source != "def f(:" || err != nil {
		t.Errorf("%q, %v", source, err)
	}
}

func TestWhatCannotBeLoaded(t *testing.T) {
	const spin = "def _spin():\n    for _ in range(100000): pass\nx = _spin()\n"
	functions := func(name string) (text string) {
		for i := range maxFunctions/2 + 1 {
			text += fmt.Sprintf("def %s%d(): pass\n", name, i)
		}
		return text
	}
	chain := []string{"m.star", "load('0.star', 'x')"}
	for i := range maxFiles {
		chain = append(chain, fmt.Sprint(i, ".star"), fmt.Sprintf("load('%d.star', y = 'x')\nx = y", i+1))
	}
	for want, files := range map[string][]string{
		"m.star:1:1: a.star: file does not exist": {"m.star", "load('a.star', 'x')"},
		"a.star:1:1: a.star and m.star load each": {"m.star", "load('a.star', 'x')", "a.star", "load('m.star', 'y')"},
		`a.star does not define "y"`:              {"m.star", "load('a.star', 'y')", "a.star", "x = 1"},
		`a.star does not define "$made"`:          {"m.star", "load('a.star', y = '$made')", "a.star", "x = [1][:]"},
		`b.star does not define "x"`:              {"m.star", "load('b.star', 'x')", "b.star", "load('a.star', 'x')", "a.star", "x = 1"},
		"not exported":                            {"m.star", "load('a.star', '_x')", "a.star", "_x = 1"},
		"a path from this file's folder":          {"m.star", "load('/a.star', 'x')"},
		`like "lib/money.star"`:                   {"m.star", "load('notes.txt', 'x')", "notes.txt", "x = 1"},
		"within a function":                       {"m.star", "def f():\n    load('a.star', 'x')"},
		"a.star:1:5: undefined: y":                {"m.star", "load('a.star', 'x')\ny = 1", "a.star", "x = y"},
		"a.star:2:11: allow_read belongs":         {"m.star", "load('a.star', 'x')", "a.star", "x = 1\nallow_read('**')"},
		"would begin another file":                {"m.star", "load('a.star', 'x')", "a.star", "x = '''\n-- b.star --\n'''"},
		"needs a name":                            {"my shop.star", "load('a.star', 'x')", "a.star", "x = 1"},
		"at most 32 files":                        chain,
		"at most 256 functions":                   {"m.star", "load('a.star', 'g0')\n" + functions("f"), "a.star", functions("g")},
		"at most 262144 bytes":                    {"m.star", "load('a.star', 'x')\n#" + strings.Repeat(" ", 150000), "a.star", "x = 1 #" + strings.Repeat(" ", 150000)},
		"steps is used up":                        {"m.star", "load('a.star', y = 'x')\n" + spin, "a.star", spin},
		"has a.star twice":                        {"m.star", "-- m.star --\n-- a.star --\n-- a.star --\n"},
		"nothing loads":                           {"m.star", "-- m.star --\n-- a.star --\n"},
		"cannot have a file named":                {"m.star", "-- m.star --\n-- ./a.star --\n"},
		"the source lacks b.star":                 {"m.star", "-- m.star --\nload('b.star', 'x')\n-- a.star --\n"},
	} {
		source, err := bundleOf(files...)
		if err == nil {
			_, err = Compile("m", source)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, and got %v", want, err)
		}
	}
	mustCompile(t, spin)
}

func TestALoadedFunctionMayDeclareRulesForTheModulesOwnFile(t *testing.T) {
	source, _ := bundleOf("m.star", "load('a.star', 'public')\npublic('open')", "a.star", "def public(key): allow_read(key)")
	if rules := mustCompile(t, source).Rules(); len(rules.Reads) != 1 {
		t.Errorf("the rules are %+v", rules)
	}
}
