package atlas

import "testing"

func TestOnlyAReplacedProxyReturnsAndOnlyAtItsSuccessorsAddress(t *testing.T) {
	join := func(key, addr string) *JoinRequest {
		return &JoinRequest{Name: "a-1", Region: "a", Addr: addr, PublicKey: []byte(key)}
	}
	for name, c := range map[string]struct {
		since   []Command
		returns bool
	}{
		"replaced":                  {[]Command{{Join: join("2", "here")}}, true},
		"replaced twice":            {[]Command{{Join: join("2", "here")}, {Join: join("3", "here")}}, true},
		"still a member":            {nil, false},
		"replaced elsewhere":        {[]Command{{Join: join("2", "there")}}, false},
		"removed":                   {[]Command{{Remove: "a-1", Force: true}}, false},
		"removed, and name reused":  {[]Command{{Remove: "a-1", Force: true}, {Join: join("2", "here")}}, false},
		"its successor was removed": {[]Command{{Join: join("2", "here")}, {Remove: "a-1", Force: true}}, false},
	} {
		a := Bootstrap(*join("1", "here"), DefaultSettings(), nil)
		for _, command := range c.since {
			if err := a.Do(command); err != nil {
				t.Fatal(name, err)
			}
		}
		returning := join("new", "here")
		returning.Outlived = 1
		if err := a.Do(Command{Join: returning}); (err == nil) != c.returns {
			t.Errorf("%s: %v", name, err)
		}
	}
}
