package atlas

import (
	"fmt"
	"strings"
	"testing"
)

// The proxies that take commands at the same time all check them against the same earlier atlas.
func TestTheAtlasItselfKeepsALastingAdminToken(t *testing.T) {
	a := &Atlas{Tokens: []Token{
		{Name: "first", Scopes: ScopeAdmin}, {Name: "second", Scopes: ScopeAdmin},
		{Name: "on-call", Scopes: ScopeAdmin, Expires: 1}, {Name: "shop", Scopes: ScopeRead},
	}}
	for _, name := range []string{"first", "second", "on-call", "shop", "unknown"} {
		if err := a.Do(Command{RevokeToken: name}); (err != nil) != (name == "second") {
			t.Errorf("revoking %s: %v", name, err)
		}
	}
	if len(a.Tokens) != 1 {
		t.Errorf("the tokens are %v", a.Tokens)
	}
}

func TestTheAtlasItselfKeepsAFullSetupFromGrowing(t *testing.T) {
	a, large := &Atlas{}, strings.Repeat("<", 256<<10) // six bytes each, in JSON
	for i := range 3 {
		if err := a.Do(Command{Deploy: &Module{Name: fmt.Sprint(i), Source: large}}); err != nil {
			t.Fatal(err)
		}
	}
	for name, c := range map[string]struct {
		command Command
		fits    bool
	}{
		"a module":         {Command{Deploy: &Module{Name: "new", Source: "#"}}, false},
		"a longer module":  {Command{Deploy: &Module{Name: "0", Source: large + "#"}}, false},
		"a token":          {Command{AddToken: &Token{Name: "shop"}}, false},
		"an issuer":        {Command{PutIssuer: &Issuer{Name: "login"}}, false},
		"an endpoint":      {Command{PutEndpoint: &EndpointChange{Name: "bank"}}, false},
		"a shorter module": {Command{Deploy: &Module{Name: "0", Source: "#"}}, true},
		"token recover":    {Command{AddToken: &Token{Name: "rescue", Scopes: ScopeAdmin}}, true},
		"a removal":        {Command{Deploy: &Module{Name: "0"}}, true},
		"a join token":     {Command{AddToken: &Token{Name: "join", Scopes: ScopeJoin}}, true},
	} {
		if err := a.Edit().Do(c.command); (err == nil) != c.fits {
			t.Errorf("%s: %v", name, err)
		}
	}
}
