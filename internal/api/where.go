package api

import (
	"cmp"
	"strconv"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/object"
)

// maxPage is the most keys in a page of a listing, and the default.
const maxPage = 1000

func (s *Server) list(x *exchange) *problem {
	prefix, after := x.query("prefix"), x.query("after")
	limit, err := strconv.Atoi(cmp.Or(x.query("limit"), strconv.Itoa(maxPage)))
	switch {
	case err != nil || limit < 1 || limit > maxPage:
		return invalid.because("limit is a number from 1 to %d", maxPage)
	case !isPrefix(prefix):
		return invalid.because("no key starts with %q", prefix)
	case len(after) > object.MaxKeyBytes:
		return invalid.because("after has at most %d bytes", object.MaxKeyBytes)
	case !x.covers(prefix):
		return forbidden.because("the token may list only within %q", x.token.Prefixes)
	}
	page := s.backend.List(prefix, object.Key(after), limit, x.timeout)
	if p := fromCore(page.Status, ""); p != nil {
		return p
	}
	keys := make([]string, len(page.Keys))
	for i, key := range page.Keys {
		keys[i] = string(key)
	}
	return x.answerWith(client.Page{Keys: keys, Next: string(page.Next)})
}

// isPrefix reports whether some key starts with s.
func isPrefix(s string) bool {
	_, whole := object.ParseKey(s)
	_, continued := object.ParseKey(s + "a")
	return whole == nil || continued == nil
}

func (s *Server) where(x *exchange) *problem {
	key, p := x.key()
	if p != nil {
		return p
	}
	found := s.backend.Where(key, x.timeout)
	if p := fromCore(found.Status, ""); p != nil {
		return p
	}
	n := namer{s.backend.Atlas()}
	location := client.Location{Exists: found.Exists, Moves: uint64(found.Moves), Path: n.proxies(found.Path)}
	holder := found.Path[len(found.Path)-1]
	location.Holder = n.proxy(holder)
	if known := n.Proxy(holder); known != nil {
		location.Region = n.region(known.Region)
	}
	return x.answerWith(location)
}
