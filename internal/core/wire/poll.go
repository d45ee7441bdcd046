package wire

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

//go:generate go run -C ../../../tools ./encoders $PWD/poll.go poll_gen.go
//msgp:tuple PollRequest PollResult

// PollRequest asks a hub to find out whether most proxies have a newer atlas.
type PollRequest struct {
	Stamp time.Duration
	Run   uint64
}

// PollResult says that most proxies, asked after the request had arrived, showed no atlas newer than Atlas.
type PollResult struct {
	Request PollRequest
	Atlas   atlas.Version
}
