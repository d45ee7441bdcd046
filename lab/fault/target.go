package fault

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/workload"
)

// choose resolves the fault's target among the proxies that are serving, and
// marks them as down. For a join, only their number matters.
func (h *hit) choose(ctx context.Context) error {
	aim, err := h.Target.Parse()
	if err != nil {
		return err
	}
	if h.Do == workload.Join && aim.By == workload.Random {
		h.victims = make([]*fleet.Member, aim.Count(h.fleet.Size()))
		return nil
	}
	found, err := h.Find(ctx, aim)
	if err != nil {
		return err
	}
	h.choosing.Lock()
	defer h.choosing.Unlock()
	h.victims = []*fleet.Member{found}
	if found == nil {
		h.victims = h.draw(aim, h.rand)
	}
	if len(h.victims) == 0 {
		return errors.New("no such proxy is serving")
	}
	if _, ends := h.Lasts(); h.stopsServing() {
		h.fleet.MarkDown(h.victims, h.Do == workload.Leave || !ends)
	}
	return nil
}

// stopsServing reports whether the fault keeps its victims from serving.
func (h *hit) stopsServing() bool {
	return h.Do != workload.Join && h.Do != workload.Slow && h.Do != workload.Stutter
}

// Find asks the cluster for the root or a holder. For other aims it returns nil.
func (p *Player) Find(ctx context.Context, aim workload.Aim) (*fleet.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	switch aim.By {
	case workload.Root:
		return p.fleet.Root(ctx)
	case workload.HolderOfEvent:
		return p.fleet.Holder(ctx, p.layout.CounterKey(int(aim.Number)))
	}
	return nil, nil
}

func (p *Player) draw(aim workload.Aim, r *rand.Rand) []*fleet.Member {
	serving := p.fleet.Serving()
	if len(serving) == 0 {
		return nil
	}
	r.Shuffle(len(serving), func(i, j int) { serving[i], serving[j] = serving[j], serving[i] })
	region := serving[0].RegionIndex
	switch aim.By {
	case workload.Random:
		return serving[:min(len(serving), aim.Count(p.fleet.Size()))]
	case workload.RegionOfEvent:
		region = p.layout.Home(int(aim.Number))
	}
	return slices.DeleteFunc(serving, func(m *fleet.Member) bool { return m.RegionIndex != region })
}
