package offline

import (
	"strings"
	"testing"
)

func TestADeployKeepsWhatAnotherModuleSchedules(t *testing.T) {
	c := New(0)
	deploy := func(name, source string) error {
		module, err := FromSource(name, source)
		if err != nil {
			return err
		}
		return c.Deploy(module)
	}
	for name, source := range map[string]string{"a": "def f(objects, args, ctx): ctx.later(0, 'b.f', write = ['k'])", "b": "def f(objects, args): pass"} {
		if err := deploy(name, source); err != nil {
			t.Fatal(err)
		}
	}
	if err := deploy("b", "def g(objects, args): pass"); err == nil || !strings.Contains(err.Error(), "would remove b.f") {
		t.Errorf("a deploy without b.f ends with %v", err)
	}
}
