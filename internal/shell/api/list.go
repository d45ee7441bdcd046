package api

import (
	"strconv"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// maxPage is the most keys in a page of a listing, and the default.
const maxPage = 1000

func (s *objectHandlers) list(x *operationRequest, query node.Query) (node.Page, *problem.Problem) {
	if !x.covers(query.Prefix) {
		return node.Page{}, problem.Forbidden.Because("the token may list only within %q", x.token.Prefixes)
	}
	began, slots := time.Now(), s.listings.of(x.token.Name)
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-time.After(x.timeout / 2):
		return node.Page{}, problem.Overloaded.Because("a token gets %d pages at a time from a proxy, and too many are waiting", pagesAtOnce)
	}
	page := s.backend.List(query, x.left(began))
	return page, problem.FromRequest(page.Status, "", page.RetryAtOnce)
}

// isPrefix reports whether some key starts with s.
func isPrefix(s string) bool {
	_, whole := object.ParseKey(s)
	_, continued := object.ParseKey(s + "a")
	return whole == nil || continued == nil
}

func appendPage(b []byte, page *node.Page, withValues bool) []byte {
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
			b = append(appendValue(appendKey(b, page.Keys[i]), value), '}')
		}
	}
	b = strconv.AppendQuote(append(b, `],"next":`...), string(page.Next))
	return append(b, '}')
}

// pagesAtOnce is how many pages one token may have under way. Each is up to a thousand
// reads, which would otherwise fill the queues that other clients' operations need.
const pagesAtOnce = 2

// listings has a semaphore for each token that has listed.
type listings struct {
	mu    sync.Mutex
	slots map[string]chan struct{}
}

func (l *listings) of(token string) chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.slots[token] == nil {
		l.slots[token] = make(chan struct{}, pagesAtOnce)
	}
	return l.slots[token]
}
