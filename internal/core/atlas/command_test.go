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

// A deploy may come between a proxy's check of the restore and the command.
func TestTheAtlasItselfKeepsARestoreFromOverfillingTheSetup(t *testing.T) {
	large := strings.Repeat("<", 256<<10)
	a, end := &Atlas{Restore: Restore{ID: "r", Stage: Loading}}, &RestoreEnd{ID: "r"}
	for i := range 3 {
		a.Modules = append(a.Modules, Module{Name: fmt.Sprint("own", i), Source: large})
		end.Setup.Modules = append(end.Setup.Modules, Module{Name: fmt.Sprint(i), Source: large})
	}
	if err := a.Do(Command{EndRestore: end}); err == nil || a.Restore.Stage != Loading {
		t.Fatalf("the setup has %d bytes: %v", jsonSize(a.Setup()), err)
	}
	a.Modules = a.Modules[:1]
	if err := a.Do(Command{EndRestore: end}); err != nil {
		t.Error(err)
	}
}

func TestARestoreThatHasNoRoomEndsOnceModulesAreRemoved(t *testing.T) {
	large := strings.Repeat("<", 700<<10)
	a := &Atlas{Restore: Restore{ID: "r", Stage: Loading}, Modules: []Module{{Name: "own", Version: 1, Source: large}}}
	end := Command{EndRestore: &RestoreEnd{ID: "r", Setup: Setup{Modules: []Module{{Name: "saved", Source: large}}}}}
	if a.Do(end) == nil {
		t.Fatal("both modules fit")
	}
	if err := a.Do(Command{Deploy: &Module{Name: "own"}}); err != nil {
		t.Fatal(err)
	}
	if err := a.Do(end); err != nil {
		t.Error(err)
	}
}

func TestAFullSetupLetsKeysAndSecretsBeReplaced(t *testing.T) {
	a := &Atlas{
		Modules:   []Module{{Name: "large", Source: strings.Repeat("#", FullSetup)}},
		Issuers:   []Issuer{{Name: "file", ID: "f", Namespace: "f", Keys: []byte("old new")}, {Name: "web", KeysURL: "u", Keys: []byte("old")}},
		Endpoints: []Endpoint{{Name: "bank", URL: "u", Secret: []byte("leaked")}},
	}
	for name, c := range map[string]struct {
		command Command
		fits    bool
	}{
		"fewer keys":     {Command{PutIssuer: &Issuer{Name: "file", ID: "f", Namespace: "f", Keys: []byte("new")}}, true},
		"more keys":      {Command{PutIssuer: &Issuer{Name: "file", ID: "f", Namespace: "f", Keys: []byte("old new newer")}}, false},
		"fetched keys":   {Command{PutIssuer: &Issuer{Name: "web", KeysURL: "u", Keys: []byte("new newer"), Changed: 1000}}, true},
		"more audiences": {Command{PutIssuer: &Issuer{Name: "web", KeysURL: "u", Audiences: []string{"tickets"}}}, false},
		"another secret": {Command{PutEndpoint: &EndpointChange{Name: "bank", URL: "u", Secret: []byte("secret")}}, true},
		"an added CA":    {Command{PutEndpoint: &EndpointChange{Name: "bank", URL: "u", CA: "ca"}}, false},
	} {
		if err := a.Edit().Do(c.command); (err == nil) != c.fits {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnExpiredTokenGivesUpItsName(t *testing.T) {
	a := &Atlas{Tokens: []Token{{Name: "admin", Hash: []byte("lasting")}, {Name: "on-call", Hash: []byte("monday"), Expires: 100}}}
	tuesday := Command{AddToken: &Token{Name: "on-call", Hash: []byte("tuesday"), Expires: 200}}
	if a.DoAt(tuesday, 99) == nil || a.DoAt(Command{AddToken: &Token{Name: "admin"}}, 100) == nil {
		t.Error("a token that is valid has lost its name")
	}
	if err := a.DoAt(tuesday, 100); err != nil {
		t.Errorf("once the first has expired: %v", err)
	}
	if a.DoAt(Command{AddToken: &Token{Name: "on-call", Hash: []byte("monday"), Expires: 100}}, 101) == nil {
		t.Error("a late copy of the first command has succeeded")
	}
	if len(a.Tokens) != 2 || string(a.Tokens[1].Hash) != "tuesday" {
		t.Errorf("the tokens are %v", a.Tokens)
	}
}
