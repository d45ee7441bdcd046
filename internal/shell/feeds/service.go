// Package feeds runs a proxy's part in the change feeds on a real machine: it gives package
// changefeed its files, timers and connections, and makes consumers' pages.
//
// It promises that the core waits for it only if a record would otherwise be lost, that a failure of its files stops no proxy,
// and that it touches neither the disk nor the network while there is no feed.
package feeds

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/time/rate"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/feedpage"
)

// QuestionPrefix begins the questions that are for Service.Answer.
const QuestionPrefix = "feeds:"

// giftRate is the bytes a second with which a proxy repairs all others.
const giftRate = 16 << 20

// Proxy is what the service needs of the rest. Most of its methods are those of admin.Backend.
type Proxy interface {
	Atlas() *atlas.Atlas
	Part(cut atlas.Version, shelf object.ShelfID) *backup.Part
	Command(c atlas.Command, timeout time.Duration) node.CommandResult
	NewestAtlas(timeout time.Duration) node.CommandResult
	// ProveFeedEnd is that of node.Node, and gives 0 at the timeout.
	ProveFeedEnd(shelf object.ShelfID, timeout time.Duration) atlas.Version
	// AwaitWitness is that of node.Node, and gives false at the timeout.
	AwaitWitness(shelf object.ShelfID, timeout time.Duration) bool
}

// Erasures is erasure.Service.
type Erasures interface {
	Owed(*atlas.Atlas) *atlas.Atlas
	Mask(records []byte) []byte
	MaskPage(context.Context, *feedpage.Page) error
}

// Config is what a service starts with.
type Config struct {
	Self     object.ProxyID
	Proxy    Proxy
	Erasures Erasures
	// Ask is transport.Asker.Ask, and Now the cluster's time.
	Ask func(ctx context.Context, to object.ProxyID, question []byte) ([]byte, error)
	Now func() object.Millis
	Log *slog.Logger
}

// Service is one proxy's.
type Service struct {
	Config
	// Store is for the core.
	Store *changefeed.Store

	folder folder
	keeper *changefeed.Keeper
	room   *room
	// silent has, for each proxy that has failed to answer, until when it is not asked.
	silent sync.Map
	// repairing has the proxies to which an offer or a gift is under way.
	repairing sync.Map
	stop      context.CancelFunc
	running   sync.WaitGroup
}

// Open reads a folder, which need not exist. The Proxy is not used before Start or the first question.
func Open(dir string, config Config) (*Service, error) {
	store, err := changefeed.Open(folder(dir))
	if err != nil {
		return nil, err
	}
	return &Service{
		Config: config, Store: store, folder: folder(dir), room: newRoom(),
		keeper: changefeed.NewKeeper(config.Self, store, config.Proxy.Part),
	}, nil
}

// Start maintains the store and repairs those of others, until Stop.
func (s *Service) Start() {
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	warn := rate.Sometimes{Interval: time.Minute}
	s.every(ctx, changefeed.MaintainEvery, func() {
		if err := s.Store.Maintain(s.Erasures.Owed(s.Proxy.Atlas()), s.Now(), s.folder.spare()); err != nil {
			warn.Do(func() {
				s.Log.Error("cannot keep the records of change feeds, which are left to the log and to other proxies", "error", err)
			})
		}
	})
	s.every(ctx, changefeed.OfferEvery, func() {
		for _, ask := range s.keeper.Offers(s.Proxy.Atlas(), s.Now()) {
			if _, busy := s.repairing.LoadOrStore(ask.To, true); !busy {
				go s.repair(ctx, ask)
			}
		}
	})
}

// every does something from time to time, while there is any feed.
func (s *Service) every(ctx context.Context, period time.Duration, do func()) {
	s.running.Go(func() {
		for wait := period; sleep(ctx, wait); {
			wait = max(period, time.Second)
			if !s.Store.Idle() {
				wait = period
				do()
			}
		}
	})
}

// sleep reports whether the context has lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Sizes has the bytes of this proxy's disk that each feed takes, by its ID.
func (s *Service) Sizes() map[atlas.Version]int64 { return s.Store.Sizes() }

// Stop writes nothing more. The log still has all that is not on disk.
func (s *Service) Stop() {
	s.stop()
	s.running.Wait()
}

func (s *Service) repair(ctx context.Context, ask changefeed.Ask) {
	defer s.repairing.Delete(ask.To)
	for ask.Question != nil {
		if len(ask.Question.Gifts) > 0 && gifts.Wait(ctx) != nil {
			return
		}
		answer, err := s.ask(ctx, ask, repairPatience)
		if err != nil {
			return
		}
		ask.Question = s.keeper.Give(ask, answer)
	}
}

const repairPatience = 10 * time.Second

var gifts = rate.NewLimiter(giftRate/changefeed.GiftBytes, 1)

func (s *Service) ask(ctx context.Context, ask changefeed.Ask, patience time.Duration) (*changefeed.Answer, error) {
	if ask.To == s.Self {
		return s.answer(s.Self, ask.Question), nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	encoded, err := s.Ask(ctx, ask.To, encode([]byte(QuestionPrefix), ask.Question))
	answer := new(changefeed.Answer)
	_, malformed := answer.UnmarshalMsg(encoded)
	return answer, errors.Join(err, malformed)
}

// Answer takes another proxy's question, without its prefix.
func (s *Service) Answer(from object.ProxyID, encoded []byte) []byte {
	var q changefeed.Question
	if _, err := q.UnmarshalMsg(encoded); err != nil {
		return nil
	}
	for i := range q.Gifts {
		q.Gifts[i].Records = s.Erasures.Mask(q.Gifts[i].Records)
	}
	return encode(nil, s.answer(from, &q))
}

func (s *Service) answer(from object.ProxyID, q *changefeed.Question) *changefeed.Answer {
	proofs := forShelves(s.keeper.ToProve(q), changefeed.ProofPatience, s.Proxy.ProveFeedEnd)
	answer := changefeed.Proofs(proofs).Limit(q, s.keeper.Answer(s.Proxy.Atlas(), from, q, s.Now()))
	return answer.OnlyWitnessed(q, forShelves(answer.ToWitness(q), changefeed.WitnessPatience, s.Proxy.AwaitWitness))
}

// forShelves asks the core about several shelves at once.
func forShelves[T any](shelves []object.ShelfID, timeout time.Duration, ask func(object.ShelfID, time.Duration) T) map[object.ShelfID]T {
	var mu sync.Mutex
	var asking sync.WaitGroup
	results := map[object.ShelfID]T{}
	for _, id := range shelves {
		asking.Go(func() {
			result := ask(id, timeout)
			mu.Lock()
			defer mu.Unlock()
			results[id] = result
		})
	}
	asking.Wait()
	return results
}

func encode(b []byte, m msgp.Marshaler) []byte {
	b, _ = m.MarshalMsg(b) // it fails only for types that these do not have
	return b
}
