package procedure

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

const guarded = `
allow_call("touch", write = ["cart/{sub}@*", many("e/{e}/b/*@{r}"), "e/{e}/sum@{r}"], read = ["e/{e}/p@{r}"])
allow_call("touch", write = ["own/{sub}"])
allow_call("touch", write = ["limit/{e}/{sub}@{r}"], read = ["e/{e}/p@{r}"], may_be_absent = ["limit/{e}/{sub}@{r}"])
allow_call("touch", write = ["e/*/p@*"], claims = {"role": "staff"})
allow_call("crash", read = ["e/*/p@*"])
allow_call("widen", write = ["own/{sub}"])

def touch(objects, args):
    objects[0].value = 1

def private(objects, args):
    pass

def crash(objects, args):
    return {}[objects[0].value]

def widen(objects, args):
    allow_call("private", write = ["**"])
`

// callAs treats the keys that contain "new" as absent.
func callAs(m *Module, user *object.User, function, write, read string) object.Outcome {
	op := &object.Operation{Writes: uint8(len(strings.Fields(write))), User: user, Call: &object.Call{Module: "m", Function: function}}
	var values []object.Value
	for _, key := range strings.Fields(write + " " + read) {
		op.Keys = append(op.Keys, object.Key(key))
		if strings.Contains(key, "new") {
			values = append(values, object.Value{})
		} else {
			values = append(values, object.Value{Version: 1, JSON: []byte(`"a secret"`)})
		}
	}
	return m.Run(op, values).Outcome
}

func TestAUserRunsOnlyWhatTheRulesAllow(t *testing.T) {
	m, err := Compile("m", guarded)
	if err != nil {
		t.Fatal(err)
	}
	ann, newcomer := &object.User{Subject: "ann"}, &object.User{Subject: "new"}
	staff := &object.User{Subject: "bob", Claims: []object.Claim{{Name: "role", Value: "staff"}}}
	for _, c := range []struct {
		user                        *object.User
		function, write, read, want string
	}{
		{ann, "touch", "cart/ann@x e/1/b/1@o e/1/sum@o", "e/1/p@o", ""},
		{ann, "touch", "cart/ann@x e/1/b/1@o e/1/b/2@o e/1/b/3@o e/1/sum@o", "e/1/p@o", ""},
		{ann, "touch", "cart/ann@x e/1/sum@o", "e/1/p@o", "may call m.touch only"},
		{ann, "touch", "cart/bob@x e/1/b/1@o e/1/sum@o", "e/1/p@o", "may call m.touch only"},
		{ann, "touch", "cart/ann@x e/1/b/1@o e/2/b/1@o e/1/sum@o", "e/1/p@o", "may call m.touch only"},
		{ann, "touch", "cart/ann@x e/1/b/1@o e/1/sum@o", "e/2/p@o", "may call m.touch only"},
		{ann, "touch", "cart/ann@x e/1/b/1@o e/1/sum@o", "e/1/p@t", "may call m.touch only"},
		{ann, "touch", "cart/ann@x e/1/b/1@o e/1/sum@o", "", "may call m.touch only"},
		{ann, "touch", "cart/ann@x e/1/b/1@o e/1/sum@o e/1/p@o", "", "may call m.touch only"},
		{ann, "touch", "own/ann cart/bob@x", "", "may call m.touch only"},
		{ann, "touch", "cart/ann@newtown e/1/b/1@o e/1/sum@o", "e/1/p@o", "no such object: cart/ann@newtown"},
		{newcomer, "touch", "own/new", "", ""},
		{newcomer, "touch", "limit/1/new@o", "e/1/p@o", ""},
		{ann, "touch", "limit/1/ann@newtown", "e/1/p@newtown", "no such object: e/1/p@newtown"},
		{ann, "touch", "e/1/p@o", "", "may call m.touch only"},
		{staff, "touch", "e/1/p@o", "", ""},
		{ann, "widen", "own/ann", "", ": failed"},
		{ann, "private", "own/ann", "", "no rule lets this user call m.private"},
		{nil, "private", "cart/new", "", ""},
	} {
		outcome := callAs(m, c.user, c.function, c.write, c.read)
		if (outcome.Status == object.Succeeded) != (c.want == "") || !strings.Contains(outcome.Detail, c.want) {
			t.Errorf("%s on %s and %s: got %q, want %q", c.function, c.write, c.read, outcome.Detail, c.want)
		}
	}
}

func TestAnErrorShowsAUserNoValue(t *testing.T) {
	m, _ := Compile("m", guarded)
	if detail := callAs(m, nil, "crash", "", "e/1/p").Detail; !strings.Contains(detail, "a secret") {
		t.Errorf("a service was told %q", detail)
	}
	if detail := callAs(m, &object.User{Subject: "ann"}, "crash", "", "e/1/p").Detail; strings.Contains(detail, "secret") || !strings.HasPrefix(detail, "m.star:16:") {
		t.Errorf("a user was told %q", detail)
	}
}

func TestBadRulesDoNotCompile(t *testing.T) {
	for rule, want := range map[string]string{
		`allow_call("g", write = ["a"])`:                                  "not a procedure",
		`allow_call("_f", write = ["a"])`:                                 "not a procedure",
		`allow_call("f")`:                                                 "1 to 16 keys",
		`allow_call("f", write = ["a"] * 9, read = ["b"] * 9)`:            "1 to 16 keys",
		`allow_call("f", write = ["cart-{sub}"])`:                         `m.star:1:11: pattern "cart-{sub}"`,
		`allow_call("f", write = [7])`:                                    "a pattern is a string",
		`allow_call("f", write = [many("a/*"), "b", many("c/*")])`:        "only one position",
		`allow_call("f", write = ["a/*"], may_be_absent = ["b/*"])`:       "in neither write nor read",
		`allow_call("f", write = ["a"], claims = {"email_verified": ""})`: "none empty",
		`allow_call("f", writes = ["a"])`:                                 "unexpected keyword",
		`priority("g", "high")`:                                           "not a procedure",
		`priority("f", "urgent")`:                                         "a priority is",
		`allow_read(many("a"))`:                                           "a pattern is a string",
		`[allow_read("a") for _ in range(300)]`:                           "at most 256 rules",
	} {
		if _, err := Compile("m", rule+"\ndef f(o, a): pass\ndef _f(o, a): pass\n"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", rule, err, want)
		}
	}
}
