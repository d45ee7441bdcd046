// Package workload reads workload files and models the shoppers they describe:
// when each operation is due, who sends it, and which objects it names. It does
// no I/O beyond reading the file, and knows nothing of the system under test.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/halden-market/fletch/examples/shop"
)

// Workload is the contents of a workload file.
type Workload struct {
	Name           string  `json:"name"`
	Seed           uint64  `json:"seed"`
	Events         int     `json:"events"`
	BlocksPerEvent int     `json:"blocks_per_event"`
	SeatsPerBlock  int     `json:"seats_per_block"`
	Carts          int     `json:"carts"`
	Phases         []Phase `json:"phases"`
}

// Phase is a stretch of time with one kind of traffic.
type Phase struct {
	Seconds        float64  `json:"seconds"`
	Rate           float64  `json:"rate"`
	RampTo         *float64 `json:"ramp_to,omitempty"`
	Mix            Mix      `json:"mix"`
	CheckoutBlocks []int    `json:"checkout_blocks,omitempty"`
	CrossEvent     float64  `json:"cross_event,omitempty"`
	EventZipf      float64  `json:"event_zipf,omitempty"`
	BlockZipf      float64  `json:"block_zipf,omitempty"`
	RegionZipf     float64  `json:"region_zipf,omitempty"`
	Remote         float64  `json:"remote,omitempty"`
	Roam           float64  `json:"roam,omitempty"`
	Duplicate      float64  `json:"duplicate,omitempty"`
	HoldFor        float64  `json:"hold_for,omitempty"`
	PickedSeat     float64  `json:"picked_seat,omitempty"`
	Sales          []Sale   `json:"sales,omitempty"`
	Faults         []Fault  `json:"faults,omitempty"`
}

// Sale is extra traffic on the first blocks of one event.
type Sale struct {
	Rate    float64  `json:"rate"`
	Mix     Mix      `json:"mix"`
	Event   int      `json:"event"`
	Blocks  int      `json:"blocks"`
	From    []string `json:"from"`
	Proxies int      `json:"proxies"`
	// Watchers is how many streams are dealt over its proxies.
	Watchers int `json:"watchers,omitempty"`
	// WatchAll has each of them watch all its blocks, and not one.
	WatchAll bool `json:"watch_all,omitempty"`
	// Visitors is how many more come each second, and leave once they have their first states.
	Visitors float64 `json:"visitors,omitempty"`
}

// Mix has the weight of each kind of operation.
type Mix map[Kind]float64

// Read reads and checks a workload file.
func Read(path string) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse checks a workload. A field that it does not know is an error, because a
// misspelt one would quietly make the workload easier.
func Parse(text []byte) (*Workload, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	var w Workload
	if err := decoder.Decode(&w); err != nil {
		return nil, err
	}
	if w.Events < 1 || w.BlocksPerEvent < 1 || w.SeatsPerBlock < 1 || w.Carts < 1 || len(w.Phases) == 0 {
		return nil, errors.New("events, blocks_per_event, seats_per_block, carts and phases must all be given")
	}
	for i := range w.Phases {
		if err := w.Phases[i].check(); err != nil {
			return nil, fmt.Errorf("phase %d: %w", i+1, err)
		}
	}
	return &w, nil
}

// MaxCheckoutBlocks leaves room, among an operation's 16 keys, for the cart, the
// counter and the price book.
const MaxCheckoutBlocks = 13

func (p *Phase) check() error {
	least, most := p.checkoutBlocks()
	switch {
	case p.Seconds <= 0:
		return errors.New("seconds must be above 0")
	case min(p.Rate, p.finalRate(), p.EventZipf, p.BlockZipf, p.RegionZipf) < 0:
		return errors.New("rates and skews cannot be negative")
	case min(p.CrossEvent, p.Remote, p.Roam, p.Duplicate) < 0 || max(p.CrossEvent, p.Remote, p.Roam, p.Duplicate) > 1:
		return errors.New("cross_event, remote, roam and duplicate are shares, from 0 to 1")
	case p.PickedSeat < 0:
		return errors.New("picked_seat cannot be negative")
	case p.HoldFor < 0 || p.HoldFor > shop.MaxHoldTime.Seconds():
		return fmt.Errorf("hold_for is from 0 to %g seconds", shop.MaxHoldTime.Seconds())
	case len(p.CheckoutBlocks) > 2 || least < 1 || most < least || most > MaxCheckoutBlocks:
		return fmt.Errorf("checkout_blocks is [least, most], from 1 to %d", MaxCheckoutBlocks)
	case max(p.Rate, p.finalRate()) > 0 && !p.Mix.usable():
		return errors.New("mix needs a weight above 0, and none below")
	}
	for i, s := range p.Sales {
		if s.Rate < 0 || s.Event < 0 || s.Blocks < 0 || s.Proxies < 0 || s.Watchers < 0 || s.Visitors < 0 || !p.mixOf(s).usable() {
			return fmt.Errorf("sale %d needs a mix, and no negative numbers", i+1)
		}
	}
	for i, f := range p.Faults {
		if err := f.check(); err != nil {
			return fmt.Errorf("fault %d: %w", i+1, err)
		}
	}
	return nil
}

func (m Mix) usable() bool {
	var sum float64
	for _, weight := range m {
		if weight < 0 {
			return false
		}
		sum += weight
	}
	return sum > 0
}

func (p *Phase) mixOf(s Sale) Mix {
	if len(s.Mix) == 0 {
		return p.Mix
	}
	return s.Mix
}

// TotalRate is the operations a second at a phase's start, with those of its sales.
func (p *Phase) TotalRate() float64 {
	total := p.Rate
	for _, s := range p.Sales {
		total += s.Rate
	}
	return total
}

func (p *Phase) finalRate() float64 {
	if p.RampTo == nil {
		return p.Rate
	}
	return *p.RampTo
}

func (p *Phase) checkoutBlocks() (least, most int) {
	if len(p.CheckoutBlocks) == 0 {
		return 1, 1
	}
	return p.CheckoutBlocks[0], p.CheckoutBlocks[len(p.CheckoutBlocks)-1]
}

// Adjustment changes a workload from the command line. Zero changes nothing.
type Adjustment struct {
	// Scale multiplies rates and the numbers of events and carts, but not
	// durations or sales.
	Scale float64 `json:"scale,omitempty"`
	// Rate replaces the highest rate of any phase. The others keep their ratio to it.
	Rate float64 `json:"rate,omitempty"`
	// Seconds multiplies the length of phases and the times of faults.
	Seconds float64 `json:"seconds,omitempty"`
	// HoldFor replaces the seconds after which a hold expires.
	HoldFor float64 `json:"hold_for,omitempty"`
	Seed    uint64  `json:"seed,omitempty"`
}

// Adjust returns a changed copy of the workload.
func (w *Workload) Adjust(a Adjustment) *Workload {
	scale, stretch := orOne(a.Scale), orOne(a.Seconds)
	speed := scale
	if top := w.topRate(); a.Rate > 0 && top > 0 {
		speed = a.Rate / top
	}
	out := *w
	if a.Seed != 0 {
		out.Seed = a.Seed
	}
	out.Events = max(1, int(math.Round(float64(w.Events)*scale)))
	out.Carts = max(1, int(math.Round(float64(w.Carts)*scale)))
	out.Phases = slices.Clone(w.Phases)
	for i := range out.Phases {
		out.Phases[i].adjust(speed, stretch)
		if a.HoldFor > 0 {
			out.Phases[i].HoldFor = a.HoldFor
		}
	}
	return &out
}

func (p *Phase) adjust(speed, stretch float64) {
	p.Rate *= speed
	if p.RampTo != nil {
		p.RampTo = new(*p.RampTo * speed)
	}
	p.Seconds *= stretch
	p.HoldFor *= stretch
	p.Faults = slices.Clone(p.Faults)
	for i := range p.Faults {
		f := &p.Faults[i]
		f.At *= stretch
		if f.For != nil {
			f.For = new(*f.For * stretch)
		}
	}
}

func orOne(factor float64) float64 {
	if factor == 0 {
		return 1
	}
	return factor
}

func (w *Workload) topRate() (top float64) {
	for i := range w.Phases {
		top = max(top, w.Phases[i].Rate, w.Phases[i].finalRate())
	}
	return top
}

// Start is when a phase starts, from the start of the first. Start(len(Phases))
// is the end of the last.
func (w *Workload) Start(phase int) time.Duration {
	var sum float64
	for _, p := range w.Phases[:phase] {
		sum += p.Seconds
	}
	return seconds(sum)
}

// Length is how long the workload plays.
func (w *Workload) Length() time.Duration { return w.Start(len(w.Phases)) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
