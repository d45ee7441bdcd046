package workload

import (
	"iter"
	"math/rand/v2"
	"time"
)

// Arrival is a shopper turning up. What they ask for is drawn only then, because
// it depends on the answers that others have had.
type Arrival struct {
	Due time.Duration // from the start of the first phase

	source *source
}

// source is one Poisson stream: a region's usual traffic in a phase, or a sale's
// at one proxy.
type source struct {
	*script
	town  *town
	mix   weights
	sale  *Sale // nil for usual traffic
	proxy int
	// rate changes evenly to finalRate over the phase.
	rate, finalRate float64
}

// script is a phase, prepared for drawing.
type script struct {
	*Phase
	events, blocks weights
}

// Arrivals yields all arrivals in order of time. They depend only on the seed
// and on which share these shoppers are.
func (s *Shoppers) Arrivals() iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		if len(s.towns) == 0 {
			return
		}
		r := rand.New(rand.NewPCG(s.Seed, 1<<32|s.towns[0].stream()))
		for phase := range s.Phases {
			if !s.arrive(phase, r, yield) {
				return
			}
		}
	}
}

// arrive draws at every source's highest rate, and thins that out to follow a ramp.
func (s *Shoppers) arrive(phase int, r *rand.Rand, yield func(Arrival) bool) bool {
	sources := s.sources[phase]
	peaks := weigh(len(sources), func(i int) float64 { return max(sources[i].rate, sources[i].finalRate) })
	start, length := s.Start(phase), s.Phases[phase].Seconds
	for t := r.ExpFloat64() / peaks.total(); t < length; t += r.ExpFloat64() / peaks.total() {
		from := &sources[peaks.draw(r)]
		now := from.rate + (from.finalRate-from.rate)*t/length
		if r.Float64()*max(from.rate, from.finalRate) < now && !yield(Arrival{start + seconds(t), from}) {
			return false
		}
	}
	return true
}

func (s *Shoppers) sourcesOf(p *Phase) (sources []source) {
	sc := &script{p, zipf(s.share(s.Events, 0), p.EventZipf), zipf(s.BlocksPerEvent, p.BlockZipf)}
	senders := zipf(s.Regions, p.RegionZipf)
	for _, t := range s.towns {
		part := senders.of(t.region) / senders.total() * (float64(len(t.proxies)) / float64(s.Proxies))
		sources = append(sources, source{script: sc, town: t, mix: p.Mix.weights(), rate: p.Rate * part, finalRate: p.finalRate() * part})
	}
	for _, sale := range p.Sales {
		outlets := s.outlets(sale)
		sale.Event %= s.Events
		sale.Blocks = min(max(sale.Blocks, 1), s.BlocksPerEvent)
		rate := sale.Rate / float64(len(outlets))
		for _, o := range outlets {
			if t := s.byRegion[o.region]; t != nil && t.has(o.proxy) {
				sources = append(sources, source{sc, t, p.mixOf(sale).weights(), &sale, o.proxy, rate, rate})
			}
		}
	}
	return sources
}
