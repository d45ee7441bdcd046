package node

import (
	"math/rand/v2"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/envtest"
)

type fixture = envtest.Proxy

func newFixture() *fixture { return envtest.New() }

func fixedRand() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func takeSent[M wire.Message](f *fixture) []M { return envtest.Take[M](f) }

func request(id uint64) *wire.OpRequest {
	return &wire.OpRequest{ReplyTo: wire.ReplyTo{RequestID: id}, Left: time.Minute, Op: &object.Operation{Call: &object.Call{}}}
}
