package wire

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
)

//go:generate go run -C ../../../tools ./encoders $PWD/poll.go poll_gen.go
//msgp:tuple PollRequest PollResult

// PollRequest asks a hub to find out whether most proxies have a newer atlas.
type PollRequest struct {
	Stamp time.Duration
	Run   uint64
}

// Since implements format.Added.
func (*PollRequest) Since() format.Version { return 2 }

// PollResult says that most proxies, asked after the request had arrived, showed no atlas newer than Atlas.
type PollResult struct {
	Request PollRequest
	Atlas   atlas.Version
}

// Since implements format.Added.
func (*PollResult) Since() format.Version { return 2 }
