package admin

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
)

const (
	// SurveyGap is the least time from one survey to the next of its kind, since each opens connections.
	SurveyGap = time.Second
	// routineSurveyGap is that for the surveys that nobody waits for, which all proxies may make at once.
	routineSurveyGap = 10 * time.Second
)

// Surveyor takes this proxy's surveys. Callers share them, so no number of callers costs more than one.
type Surveyor struct {
	backend Backend
	self    object.ProxyID
	dir     string
	calls   singleflight.Group
	latest  atomic.Pointer[findings] // nil since the proxy last had no sign of trouble
	// forecastAt is when the last forecast began. Only the one that is under way uses it.
	forecastAt time.Time
}

// findings are the result of one survey.
type findings struct {
	*diagnosis.Survey
	outages []client.Outage
	ended   time.Time
}

func (s *Surveyor) survey() <-chan singleflight.Result {
	return s.calls.DoChan("survey", func() (any, error) {
		if last := s.younger(SurveyGap); last != nil {
			return last, nil
		}
		survey := diagnosis.Take(s.backend.Atlas(), s.self, new(s.backend.Stats()), s.backend.AskReplicas)
		survey.Dir = s.dir
		found := &findings{survey, survey.Outages(), time.Now()}
		s.latest.Store(found)
		return found, nil
	})
}

// younger returns the last findings, unless they have reached some age.
func (s *Surveyor) younger(age time.Duration) *findings {
	if last := s.latest.Load(); last != nil && time.Since(last.ended) < age {
		return last
	}
	return nil
}

// await returns the findings of a new survey. Silent proxies can make that outlast the deadline,
// as they do the console's. It then returns those of a recent one, or nil.
func (s *Surveyor) await(deadline time.Time) *findings {
	select {
	case result := <-s.survey():
		return result.Val.(*findings)
	case <-time.After(time.Until(deadline)):
		return s.younger(routineSurveyGap)
	}
}

// Recent never waits. It returns the outages that were last found, and has them looked at again.
func (s *Surveyor) Recent(stats *node.Stats) []client.Outage {
	if !diagnosis.Worthwhile(stats) {
		s.latest.Store(nil)
		return nil
	}
	if s.younger(routineSurveyGap) == nil {
		s.survey()
	}
	if last := s.latest.Load(); last != nil {
		return last.outages
	}
	return nil
}

// restart lists the groups that a restart of this proxy would stop. It takes no forecast that
// began before it was asked, since another proxy may just have been stopped.
func (s *Surveyor) restart(deadline time.Time) (groups []object.ShelfID, inTime bool) {
	type forecast struct {
		groups []object.ShelfID
		began  time.Time
	}
	for asked := time.Now(); ; {
		select {
		case result := <-s.calls.DoChan("restart", func() (any, error) {
			time.Sleep(time.Until(s.forecastAt.Add(SurveyGap)))
			s.forecastAt = time.Now()
			return forecast{diagnosis.Restart(s.backend.Atlas(), s.self, new(s.backend.Stats()), s.backend.AskReplicas), s.forecastAt}, nil
		}):
			if f := result.Val.(forecast); !f.began.Before(asked) {
				return f.groups, true
			}
		case <-time.After(time.Until(deadline)):
			return nil, false
		}
	}
}

// Unready says why clients should stay away from this proxy, or returns "". While any shelf
// serves they should not, since every proxy would refuse the same objects.
func (s *Surveyor) Unready(stats *node.Stats) string {
	if !stats.Ready {
		return stats.Reason
	}
	if s.backend.Diverts() { // for balancers alone: to the cluster and its operators it is as ready as any full proxy
		return node.Diverting
	}
	if len(stats.Stranded) == 0 || slices.ContainsFunc(stats.Groups, func(r node.ReplicaState) bool { return r.Serves }) {
		return ""
	}
	// Nobody reports the outage of a shelf that has lost all its voters, so it takes a survey to find that.
	outages := s.Recent(stats)
	for _, id := range diagnosis.Shelves(s.backend.Atlas()) {
		if !slices.Contains(stats.Stranded, id) && !stops(outages, id) {
			return ""
		}
	}
	return "no shelf can serve; `fletch status` says why, and what to do"
}

func stops(outages []client.Outage, id object.ShelfID) bool {
	return slices.ContainsFunc(outages, func(o client.Outage) bool { return slices.Contains(o.Groups, uint32(id)) })
}

// CollectOutages has the words of `fletch status` in its labels, for the alert to repeat.
func CollectOutages(out chan<- prometheus.Metric, outages []client.Outage) {
	desc := prometheus.NewDesc("fletch_stopped_groups", "Shelves, and the atlas, that this proxy has found stopped, by cause.",
		[]string{"cause", "problem", "cure"}, nil)
	for _, cause := range diagnosis.Causes {
		var o client.Outage
		if i := slices.IndexFunc(outages, func(o client.Outage) bool { return o.Cause == string(cause) }); i >= 0 {
			o = outages[i]
		}
		cure := strings.TrimSpace(o.Advice + " " + strings.Join(o.Commands, "; "))
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(len(o.Groups)), string(cause), o.Problem, cure)
	}
}
