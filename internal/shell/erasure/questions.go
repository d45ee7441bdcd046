package erasure

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// QuestionPrefix begins the questions that are for Service.Reply. A release that does not know them
// answers with a JSON object of other members, which counts as an empty reply.
const QuestionPrefix = "erasures:"

const (
	answerPatience = 2 * time.Second
	asksAtOnce     = 64
)

// question asks how far a proxy's ledger goes.
type question struct {
	// After also asks for its entries after that ID.
	After *atlas.Version `json:"after,omitempty"`
	// Ahead tells it the seconds of receipts that are dated in the future, and the last erasure that must wait for each.
	Ahead map[int64]atlas.Version `json:"ahead,omitempty"`
}

type reply struct {
	Last      atlas.Version `json:"last"`
	Forgotten atlas.Version `json:"forgotten"`
	Entries   []entry       `json:"erasures,omitempty"`
	// ClearOf is nil from a release that does not tell.
	ClearOf *atlas.Version `json:"clear_of"`
}

func (q question) encode() []byte {
	text, _ := json.Marshal(q) // it has only numbers
	return append([]byte(QuestionPrefix), text...)
}

func decodeReply(text []byte) (r reply, valid bool) {
	err := json.Unmarshal(text, &r)
	return r, err == nil
}

// Reply takes another proxy's question, without its prefix.
func (s *Service) Reply(text []byte) []byte {
	var q question
	if json.Unmarshal(text, &q) != nil {
		return nil
	}
	s.receipts.hear(q.Ahead)
	l := s.ledger.Load()
	r := reply{Last: l.last(), Forgotten: l.Forgotten, ClearOf: new(atlas.Version(s.clearOf.Load()))}
	if q.After != nil {
		r.Entries = after(l.Entries, *q.After)
	}
	text, _ = json.Marshal(r) // it has only numbers and strings
	return text
}

// poll is askOthers for a question.
func (s *Service) poll(ctx context.Context, q question) (replies map[object.ProxyID]reply, asked int) {
	answers, asked := s.askOthers(ctx, q.encode())
	replies = map[object.ProxyID]reply{}
	for id, text := range answers {
		if r, valid := decodeReply(text); valid {
			replies[id] = r
		}
	}
	return replies, asked
}

// askOthers asks every other proxy that is not absent. It leaves out those that give no answer.
func (s *Service) askOthers(ctx context.Context, text []byte) (answers map[object.ProxyID][]byte, asked int) {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(asksAtOnce)
	answers = map[object.ProxyID][]byte{}
	for _, p := range s.Proxy.Atlas().Proxies {
		if p.ID == s.Self || p.State == atlas.Removed || p.State == atlas.Absent {
			continue
		}
		asked++
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, answerPatience)
			defer cancel()
			if answer, err := s.Ask(ctx, p.ID, text); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[p.ID] = answer
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return answers, asked
}
