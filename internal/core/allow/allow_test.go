package allow

import (
	"regexp"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func userWith(sub, home string) *object.User {
	return &object.User{Subject: object.Subject("", sub), Claims: []object.Claim{{Name: "home", Value: home}, {Name: "https://a.example/org", Value: "o/1"}}}
}

func fits(t *testing.T, pattern string, user *object.User, key string) bool {
	t.Helper()
	p, err := ParsePattern(pattern)
	if err != nil {
		t.Fatal(err)
	}
	return (&Rules{Reads: []Read{{Pattern: p}}}).MayRead(user, object.Key(key))
}

func TestWhatFitsAPattern(t *testing.T) {
	for pattern, keys := range map[string]struct{ fit, other string }{
		"cart/{sub}@*":                {"cart/ann@osaka cart/ann", "cart/anna@osaka cart/an cart/ann/x cart/bob cart x/cart/ann cart//ann"},
		"cart/{sub}":                  {"cart/ann", "cart/ann@osaka"},
		"cart/{sub}@{home}":           {"cart/ann@osaka", "cart/ann@tokyo cart/ann"},
		"event/*/block/*":             {"event/1/block/2 event/1/block/2@osaka", "event/1/block event/1/block/ event//block/2 event/1/2/block/3 event/1/block/2/x"},
		"order/{sub}/**":              {"order/ann/1 order/ann/1/2@osaka", "order/ann order/ann/ order/anna/1"},
		"a/**@osaka":                  {"a/b/c@osaka", "a/b/c a/b@tokyo"},
		"{e}/{e}@{e}":                 {"x/x@x", "x/y@x x/x@y x/x"},
		"a/{missing}@*":               {"", "a/ a/missing a/x"},
		"a@{missing}":                 {"", "a a@osaka"},
		"org/{https://a.example/org}": {"org/o:2F1", "org/o/1 org/o"},
	} {
		for want, list := range map[bool]string{true: keys.fit, false: keys.other} {
			for _, key := range strings.Fields(list) {
				if fits(t, pattern, userWith("ann", "osaka"), key) != want {
					t.Errorf("%s fits %s: want %v", key, pattern, want)
				}
			}
		}
	}
}

func TestPatternsThatAreRefused(t *testing.T) {
	for _, pattern := range []string{
		"", "a//b", "a/", "a@", "cart-{sub}", "{sub}{home}", "a*", "**/a", "a@**", "a@b@c", "a@b/c", "{}", "{sub", "{E}", "{1}", "{a*}", "a b", strings.Repeat("a", 257),
	} {
		if _, err := ParsePattern(pattern); err == nil {
			t.Errorf("%q was accepted", pattern)
		}
	}
}

// FuzzAClaimNamesOneKey shows that whatever is in two users' claims, no key is both users' own.
func FuzzAClaimNamesOneKey(f *testing.F) {
	for _, hostile := range []string{"*", "**", "{e}", "bob/x", "bob@osaka", "", "bob:2Fx", "auth0|7", "\xff"} {
		f.Add(hostile, "bob", "c/bob@osaka")
		f.Add(hostile, "bob/x", "c/bob/x")
		f.Add(hostile, "bob/x", "c/bob:2Fx")
	}
	f.Fuzz(func(t *testing.T, first, second, key string) {
		for _, pattern := range []string{"c/{sub}@*", "c/{home}@*", "c/{home}/**"} {
			for _, key := range []string{key, "c/" + first, "c/" + second + "/x", "c/" + object.Segment(second)} {
				if first != second && fits(t, pattern, userWith(first, first), key) && fits(t, pattern, userWith(second, second), key) {
					t.Fatalf("%s fits %s for both %q and %q", key, pattern, first, second)
				}
			}
		}
		own := "c/" + object.Segment(first)
		if _, err := object.ParseKey(own); first != "" && len(own) <= object.MaxKeyBytes && (err != nil || !fits(t, "c/{sub}", userWith(first, ""), own)) {
			t.Fatalf("%q cannot reach her own key %s", first, own)
		}
		if second != "" && object.Subject(second, first) == object.Subject("", key) {
			t.Fatalf("%q in the namespace %q is the same user as %q in none", first, second, key)
		}
	})
}

// FuzzPatternsAgreeWithRegularExpressions leaves out variables, which those cannot express.
func FuzzPatternsAgreeWithRegularExpressions(f *testing.F) {
	f.Add("cart/{sub}@*", "cart/ann@osaka")
	f.Add("a/*/b/**", "a/1/b/2//3@x")
	f.Add("*@{home}", "a@osaka")
	f.Add("a.b/*@x", "a.b/c")
	f.Fuzz(func(t *testing.T, pattern, key string) {
		_, badPattern := ParsePattern(pattern)
		_, badKey := object.ParseKey(key)
		plain := strings.NewReplacer("{sub}", "ann", "{home}", "osaka").Replace(pattern)
		if badPattern != nil || badKey != nil || strings.Contains(plain, "{") {
			return
		}
		if !strings.Contains(plain, "@") && strings.HasSuffix(plain, "*") {
			plain += "@*"
		}
		expression := strings.NewReplacer("@*", "(@.+)?", "**", "[^/@][^@]*", "*", "[^/@]+", ".", `\.`).Replace(plain)
		if want := regexp.MustCompile("^" + expression + "$").MatchString(key); fits(t, pattern, userWith("ann", "osaka"), key) != want {
			t.Fatalf("%s fits %s: want %v", key, pattern, want)
		}
	})
}
