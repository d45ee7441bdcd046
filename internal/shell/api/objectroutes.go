package api

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// These handlers only translate: from a path and headers to a plan of the runner's. Each leaves a
// function in the exchange, which makes the answer once the core has replied and the request has succeeded.

func (s *Server) get(x *exchange) (p *problem.Problem) {
	if x.named, p = x.key(); p != nil {
		return p
	}
	s.objects.PlanGet(&x.incoming, x.named)
	x.succeed = (*exchange).answerGet
	return nil
}

func (x *exchange) answerGet() {
	value := x.Reply.Outcome.Got[0]
	x.setETag(value.Version)
	if has := x.Request.Header.Peek("If-None-Match"); len(has) > 0 && bytes.Equal(has, x.Response.Header.Peek("ETag")) {
		x.SetStatusCode(http.StatusNotModified)
		return
	}
	x.answer(append(operations.AppendValue(operations.AppendKey(x.scratch.out[:0], x.named), value), '}'))
}

// write puts or deletes one object.
func (s *Server) write(x *exchange) (p *problem.Problem) {
	if x.named, p = x.key(); p != nil {
		return p
	}
	conditions, p := parseConditions(x)
	if p != nil {
		return p
	}
	x.succeed = (*exchange).answerWrite
	if x.IsDelete() {
		return s.objects.PlanDelete(&x.incoming, x.named, conditions)
	}
	return s.objects.PlanPut(&x.incoming, x.named, conditions)
}

func (x *exchange) answerWrite() {
	version := x.Reply.Outcome.Versions[0]
	if !x.IsDelete() {
		x.setETag(version)
	}
	x.answer(append(operations.AppendVersion(operations.AppendKey(x.scratch.out[:0], x.named), version), '}'))
}

func (s *Server) txn(x *exchange) *problem.Problem {
	x.succeed = (*exchange).answerTxn
	return s.objects.PlanTxn(&x.incoming)
}

func (x *exchange) answerTxn() {
	outcome := &x.Reply.Outcome
	x.answer(operations.AppendTxnAnswer(slices.Grow(x.scratch.out[:0], outcome.Size()+outcome.Size()/16), x.Op, outcome))
}

func (s *Server) call(x *exchange) *problem.Problem {
	x.succeed = (*exchange).answerCall
	return s.objects.PlanCall(&x.incoming, x.Name())
}

func (x *exchange) answerCall() {
	x.answer(operations.AppendCallAnswer(x.scratch.out[:0], x.Op, &x.Reply.Outcome))
}

func (s *Server) list(x *exchange) *problem.Problem {
	query, p := parseQuery(x)
	if p != nil {
		return p
	}
	page, p := s.objects.List(&x.incoming, query)
	if p != nil {
		return p
	}
	x.answer(operations.AppendPage(nil, &page, query.Values))
	return nil
}

func parseQuery(x *exchange) (node.Query, *problem.Problem) {
	q := node.Query{Prefix: x.Query("prefix"), After: object.Key(x.Query("after"))}
	var badLimit, badValues error
	q.Limit, badLimit = strconv.Atoi(cmp.Or(x.Query("limit"), strconv.Itoa(operations.UsualPage)))
	q.Values, badValues = strconv.ParseBool(cmp.Or(x.Query("values"), "false"))
	switch {
	case badLimit != nil || q.Limit < 1 || q.Limit > operations.MaxPage:
		return q, problem.Invalid.Because("limit is a number from 1 to %d", operations.MaxPage)
	case badValues != nil:
		return q, problem.Invalid.Because("values is true or false")
	case !operations.IsPrefix(q.Prefix):
		return q, problem.Invalid.Because("no key starts with %q", q.Prefix)
	case !operations.IsPrefix(string(q.After)):
		return q, problem.Invalid.Because("after is a key or the beginning of one, of at most %d bytes", object.MaxKeyBytes)
	}
	return q, nil
}

func (s *Server) where(x *exchange) *problem.Problem {
	key, p := x.key()
	if p != nil {
		return p
	}
	location, p := s.admin.Where(key, x.Timeout)
	if p != nil {
		return p
	}
	return x.AnswerWith(location)
}

// parseConditions reads If-Match and If-None-Match. What it cannot honour is an
// error, because ignoring it would turn a conditional write into a blind one.
func parseConditions(x *exchange) ([]object.Condition, *problem.Problem) {
	var conditions []object.Condition
	for _, tag := range x.Request.Header.PeekAll("If-Match") {
		version, err := strconv.ParseUint(versionInTag(string(tag)), 10, 64)
		exists := string(tag) == "*"
		if err != nil && !exists {
			return nil, problem.Invalid.Because(`If-Match takes one version, like "7", or *`)
		}
		conditions = append(conditions, object.Condition{Version: object.Version(version), Exists: exists})
	}
	if len(conditions) > 1 {
		return nil, problem.Invalid.Because("send If-Match only once")
	}
	for _, tag := range x.Request.Header.PeekAll("If-None-Match") {
		if string(tag) != "*" {
			return nil, problem.Invalid.Because("If-None-Match takes only * on a write")
		}
		conditions = append(conditions, object.Condition{})
	}
	return conditions, nil
}

// versionInTag undoes what a server does to an ETag when it compresses an answer: W/"7" and "7-gzip" are still version 7.
func versionInTag(tag string) string {
	version := strings.Trim(strings.TrimPrefix(tag, "W/"), `"`)
	if plain, coding, _ := strings.Cut(version, "-"); slices.Contains([]string{"gzip", "br", "zstd", "deflate"}, coding) {
		return plain
	}
	return version
}

// describeRun adds to an answer, and to the metrics, what the runner has noted of its operation or read.
func (s *Server) describeRun(x *exchange) {
	if !x.Replied {
		return
	}
	s.explainTime(x, &x.Reply, x.Wait)
	s.nameHolder(x, &x.Reply)
	x.tellTime(&x.Reply)
	if x.Op != nil && x.Reply.Outcome.Status.Ran() {
		s.metrics.observePhases(&x.Reply, x.Wait)
	}
}

func (x *exchange) setETag(version object.Version) {
	tag := strconv.AppendUint(append(x.scratch.out[:0], '"'), uint64(version), 10)
	x.Response.Header.SetBytesV("ETag", append(tag, '"'))
}

// splitWait divides the part of a wait that is neither gather nor commit. An answer of this proxy's own has not travelled.
func splitWait(self object.ProxyID, answer *node.Answer, wait time.Duration) (queue, travel time.Duration) {
	rest := max(wait-answer.Gather-answer.Commit, 0)
	if answer.Holder == self {
		return rest, 0
	}
	queue = min(answer.Queue, rest)
	return queue, rest - queue
}

// explainTime adds Server-Timing for a client that asks. A user is never told the holder.
func (s *Server) explainTime(x *exchange, answer *node.Answer, wait time.Duration) {
	if !x.wantsTiming {
		return
	}
	queue, travel := splitWait(s.config.Self, answer, wait)
	timing := fmt.Sprintf("travel;dur=%.3f, queue;dur=%.3f, gather;dur=%.3f, commit;dur=%.3f, total;dur=%.3f",
		operations.Millis(travel), operations.Millis(queue), operations.Millis(answer.Gather), operations.Millis(answer.Commit), operations.Millis(time.Since(x.Time())))
	if holder := s.backend.Atlas().Proxy(answer.Holder); holder != nil && x.Identity == nil {
		timing += fmt.Sprintf(", holder;desc=%q", holder.Name)
	}
	x.Response.Header.Set("Server-Timing", timing)
}

// nameHolder tells a service that asks where to send its next request for the same objects. A user
// makes too few requests to gain from that, and her limits are counted at each proxy.
func (s *Server) nameHolder(x *exchange, answer *node.Answer) {
	if !answer.Direct || x.Identity != nil || !x.wantsHolder {
		return
	}
	if holder := s.backend.Atlas().Proxy(answer.Holder); holder != nil {
		x.Response.Header.Set("Fletch-Holder", holder.URL)
	}
}
