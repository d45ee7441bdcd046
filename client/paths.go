package client

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
)

// A server in between may clean a path: merge its slashes, resolve its dots, undo its escapes. That must never
// turn one key or name into another. So keys go in the query, and a name that could be cleaned is not sent.
// Each request also says in Fletch-Target what was sent, for the proxy to check, and the client checks the answer.

func keyPath(kind, key string) string { return "/v1/" + kind + "/?key=" + url.QueryEscape(key) }

// unsafeInPath finds a segment that is empty or all dots, and the escapes of / \ % ; ? # and of blanks.
var unsafeInPath = regexp.MustCompile(`/\.*(/|$)|%(2F|5C|25|3B|3F|23|20|[01].)`)

// checkPath refuses a name that no module, procedure, token or proxy can have.
func checkPath(target string) *Error {
	path, query, _ := strings.Cut(target, "?")
	if strings.HasPrefix(query, "key=") {
		path = strings.TrimSuffix(path, "/")
	}
	if !unsafeInPath.MatchString(path) {
		return nil
	}
	return &Error{Outcome: Refused, Code: "invalid", Detail: fmt.Sprintf("%s has a name that is empty or only dots, or has a blank or one of / \\ %% ; ? #", path)}
}

// checkAnswer makes sure that an operation's answer is one of Fletch's, and that an answer
// which names an object or a module names the one of the request.
func checkAnswer(r *request, answer any) error {
	var named, asked string
	switch answer := answer.(type) {
	case *Object:
		if answer.Key == "" && answer.Version == 0 {
			return errForeign
		}
		named, asked = answer.Key, r.keys[0]
	case *TxnResult:
		return needVersions(answer.Versions)
	case *CallResult:
		return needVersions(answer.Versions)
	case *Module:
		named, asked = answer.Name, moduleIn(r.path)
	case *ModuleInfo:
		named, asked = answer.Name, moduleIn(r.path)
	}
	if named != "" && named != asked {
		return wrongAnswer(named)
	}
	return nil
}

var errForeign = errors.New("it is not what Fletch answers to this request")

func needVersions(versions map[string]uint64) error {
	if versions == nil {
		return errForeign
	}
	return nil
}

func moduleIn(target string) string {
	name := strings.TrimPrefix(target, modulePath(""))
	return name[:strings.IndexAny(name+"/", "/?")]
}

func wrongAnswer(about string) error {
	return fmt.Errorf("the answer is about %q, which was not asked for: a server on the way has changed the request", about)
}
