package operations

import (
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

const (
	// UsualPage is how many keys a page of a listing has, unless its client asks for another number.
	UsualPage = 1000
	// MaxPage is the most.
	MaxPage = 10_000
)

func (s *Runner) List(x *Request, query node.Query) (node.Page, *problem.Problem) {
	if !x.Covers(query.Prefix) {
		return node.Page{}, problem.Forbidden.Because("the token may list only within %q", x.Token.Prefixes)
	}
	began := time.Now()
	wanted, cancel := x.Connection.WhileWanted(x.Timeout)
	defer cancel()
	release, taken := s.listings.Take(x.Token.Name, PagesAtOnce, began.Add(x.Timeout/2), wanted.Done())
	if !taken {
		return node.Page{}, problem.Overloaded.Because("a token gets %d pages at a time from a proxy, and too many are waiting", PagesAtOnce)
	}
	defer release()
	page := s.backend.List(query, x.Left(began))
	return page, problem.FromRequest(page.Status, "", page.RetryAtOnce)
}

// IsPrefix reports whether some key starts with s.
func IsPrefix(s string) bool {
	_, whole := object.ParseKey(s)
	_, continued := object.ParseKey(s + "a")
	return whole == nil || continued == nil
}

func AppendPage(b []byte, page *node.Page, withValues bool) []byte {
	b = append(b, `{"keys":[`...)
	for i, key := range page.Keys {
		if i > 0 {
			b = append(b, ',')
		}
		b = strconv.AppendQuote(b, string(key)) // no key needs an escape
	}
	if withValues {
		b = append(b, `],"objects":[`...)
		for i, value := range page.Values {
			if i > 0 {
				b = append(b, ',')
			}
			b = append(AppendValue(AppendKey(b, page.Keys[i]), value), '}')
		}
	}
	b = strconv.AppendQuote(append(b, `],"next":`...), string(page.Next))
	return append(b, '}')
}

// PagesAtOnce is how many pages one token may have under way. Each is up to a thousand
// reads, which would otherwise fill the queues that other clients' operations need.
const PagesAtOnce = 2
