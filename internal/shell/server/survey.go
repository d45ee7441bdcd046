package server

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/erasure"
	"github.com/halden-market/fletch/internal/shell/feeds"
	"github.com/halden-market/fletch/internal/shell/restart"
)

// replicasQuestion asks a proxy for its []node.ReplicaState, in JSON.
const replicasQuestion = "replicas"

const (
	// replicasTimeout allows for the four round trips of a question, to the far side of the Earth.
	replicasTimeout = 2 * time.Second
	// askEvery spaces out the handshakes, which share a processor with the core.
	askEvery = 2 * time.Millisecond
)

// answer is transport.Config.Answer.
func (s *server) answer(a *atlas.Atlas, asker object.ProxyID, question []byte) []byte {
	if rest, found := bytes.CutPrefix(question, []byte(feeds.QuestionPrefix)); found {
		return s.feeds.Answer(asker, rest)
	}
	if rest, found := bytes.CutPrefix(question, []byte(erasure.QuestionPrefix)); found {
		return s.erasure.Reply(rest)
	}
	if rest, found := bytes.CutPrefix(question, []byte(restart.QuestionPrefix)); found {
		return s.restarts.Reply(rest)
	}
	if string(question) == erasure.Question {
		return s.erasure.Answer()
	}
	if string(question) != replicasQuestion {
		return s.trust.keeper.Answer(a, asker, question)
	}
	text, _ := json.Marshal(s.Stats().Groups) // it has only numbers and flags
	return text
}

// AskReplicas completes api.Backend.
func (s *server) AskReplicas(ids []object.ProxyID) map[object.ProxyID][]node.ReplicaState {
	type reply struct {
		from     object.ProxyID
		replicas []node.ReplicaState
		err      error
	}
	ctx, cancel := context.WithTimeout(context.Background(), replicasTimeout+time.Duration(len(ids))*askEvery)
	defer cancel()
	replies := make(chan reply, len(ids))
	for i, id := range ids {
		time.AfterFunc(time.Duration(i)*askEvery, func() {
			r := reply{from: id}
			var text []byte
			if text, r.err = s.links.Ask(ctx, id, []byte(replicasQuestion)); r.err == nil {
				r.err = json.Unmarshal(text, &r.replicas)
			}
			replies <- r
		})
	}
	answers := map[object.ProxyID][]node.ReplicaState{}
	for range ids {
		select {
		case r := <-replies:
			if r.err == nil {
				answers[r.from] = r.replicas
			}
		case <-ctx.Done(): // a handshake with a paused proxy outlasts it
			return answers
		}
	}
	return answers
}
