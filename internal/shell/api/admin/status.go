package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
)

const (
	// statusTimeout is short because status is wanted most when the leader is gone.
	statusTimeout = 2 * time.Second
	maxHotObjects = 50
)

func (s *Handlers) Status(x *Request) *problem.Problem {
	if x.Query("current") == "true" {
		if p := s.awaitNewestAtlas(x.Timeout); p != nil {
			return p
		}
	}
	if x.Query("local") == "true" {
		status := s.describe(nil)
		status.Outage = s.outage()
		return x.AnswerWith(status)
	}
	deadline := time.Now().Add(x.Timeout)
	var strands []object.ShelfID
	restart := x.Query("restart") == "true"
	if restart {
		var inTime bool
		if strands, inTime = s.Surveyor.restart(deadline); !inTime {
			return problem.Unavailable.Because("there was no time to ask the other voters what a restart would stop")
		}
	}
	cluster := s.clusterStatus(time.Until(deadline))
	status, stats := s.describe(cluster), s.backend.Stats()
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(strands, stats.Fragile)))) {
		status.RestartStrands = append(status.RestartStrands, uint32(id))
	}
	if !restart && (cluster == nil || len(stats.Stranded) > 0) { // there may be no time for both
		if found := s.Surveyor.await(deadline); found != nil {
			addFindings(&status, found)
		}
	}
	status.Outages = slices.Concat(diagnosis.Unfounded(s.backend.Atlas(), s.self, &stats), status.Outages, diagnosis.Unrestored(s.backend.Atlas()))
	if stats.Forgotten != "" { // any other advice would be for a side that should not go on
		status.Outages = diagnosis.Forgotten(s.backend.Atlas(), stats.Forgotten)
	}
	if rival := s.rival(); rival != "" {
		status.Outages = diagnosis.BesideASecondCluster(status.Outages, rival)
	}
	if x.Query("traffic") == "true" {
		status.Traffic = describeTraffic(cluster)
	}
	mayRead := x.Needs(atlas.ScopeRead) == nil
	status.Hot = slices.DeleteFunc(status.Hot, func(hot client.HotObject) bool { return !mayRead || !x.Covers(hot.Key) })
	status.Hot = status.Hot[:min(len(status.Hot), maxHotObjects)]
	return x.AnswerWith(status)
}

// awaitNewestAtlas asks the atlas's leader, since a proxy counts as caught up for a while after it was cut off.
// It leaves the client time to try another proxy.
func (s *Handlers) awaitNewestAtlas(timeout time.Duration) *problem.Problem {
	if has := s.backend.Freshness(); has != node.CaughtUp {
		return problem.FromRequest(object.Unavailable, has.Refusal(s.backend.Atlas()), true)
	}
	if result := s.backend.NewestAtlas(min(timeout/2, statusTimeout)); result.Status != object.Succeeded {
		return problem.FromRequest(object.Unavailable, result.Detail, true)
	}
	return nil
}

func (s *Handlers) describe(cluster *atlas.ClusterStatus) client.Status {
	status := describe(s.backend.Atlas(), s.self, s.backend.Parents(), cluster)
	status.Run = s.run
	return status
}

// addFindings also corrects what an atlas without a leader has not learned.
func addFindings(status *client.Status, found *findings) {
	status.Outages = found.outages
	if status.Complete {
		return
	}
	for i := range status.Proxies {
		p := &status.Proxies[i]
		switch answered, asked := found.Answered(object.ProxyID(p.ID)); {
		case answered && p.State == atlas.Leaving.String():
			p.Up = true
		case answered && !p.Up:
			p.Up, p.State = true, atlas.Up.String()
		case asked && !answered && p.Up:
			p.Up, p.State = false, atlas.Down.String()
		}
	}
	for i := range status.Shelves {
		shelf := &status.Shelves[i]
		shelf.Stranded = shelf.Stranded || stops(found.outages, object.ShelfID(shelf.ID))
	}
}

// clusterStatus keeps this proxy to one question at a time for the atlas's leader.
func (s *Handlers) clusterStatus(timeout time.Duration) *atlas.ClusterStatus {
	select {
	case result := <-s.statusCalls.DoChan("", func() (any, error) { return s.backend.Status(statusTimeout), nil }):
		return result.Val.(*atlas.ClusterStatus)
	case <-time.After(timeout):
		return nil
	}
}

// namer turns IDs into names, also those that are newer than its atlas.
type namer struct{ *atlas.Atlas }

func (n namer) proxy(id object.ProxyID) string {
	if p := n.Proxy(id); p != nil {
		return p.Name
	}
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("#%d", id)
}

func (n namer) proxies(ids []object.ProxyID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = n.proxy(id)
	}
	return names
}

// lives names proxies as proxies does, but marks one whose name a newer proxy has taken.
func (n namer) lives(ids []object.ProxyID) []string {
	names := n.proxies(ids)
	for i, id := range ids {
		if current := n.ProxyNamed(names[i]); current != nil && current.ID != id {
			names[i] += fmt.Sprintf("#%d", id)
		}
	}
	return names
}

func (n namer) region(id atlas.RegionID) string {
	if int(id) < len(n.Regions) {
		return n.Regions[id].Name
	}
	return fmt.Sprintf("#%d", id)
}

// view is an atlas with what the controller's status, if it came, adds to it.
type view struct {
	namer
	complete bool
	reports  map[object.ShelfID]atlas.ShelfStatus
}

func describe(a *atlas.Atlas, self object.ProxyID, parents map[object.ProxyID]object.ProxyID, cluster *atlas.ClusterStatus) client.Status {
	v := view{namer{a}, cluster != nil, map[object.ShelfID]atlas.ShelfStatus{}}
	cluster = cmp.Or(cluster, &atlas.ClusterStatus{})
	for _, report := range cluster.Shelves {
		v.reports[report.ID] = report
	}
	status := client.Status{
		ClusterID: a.Roster().ClusterID(), Proxy: v.proxy(self), AtlasVersion: uint64(a.Version), Placement: "adaptive",
		Complete: v.complete, Settled: cluster.Settled, AtlasLeader: v.proxy(cluster.Leader), AtlasVoters: v.lives(a.Voters),
		Proxies: v.describeProxies(parents, cluster), Regions: v.describeRegions(), Shelves: v.describeShelves(),
		Hot: v.describeHot(cluster), Moves: v.describeMoves(cluster), Modules: []client.Module{}, Restore: describeRestore(a),
		Failing: describeFailing(cluster.Failing), BusyProcedures: describeBusy(cluster.Failing),
		Refusals: v.describeRefusals(cluster.Fullness), Warnings: diagnosis.Warnings(a, cluster),
		ClusterVersion: int(a.Format.InUse), RequiredVersion: int(a.Format.Required),
	}
	if a.Settings.Placement == atlas.Pull {
		status.Placement = "pull"
	}
	for _, s := range a.Shelves {
		if s.Recovering() {
			status.Recovering = append(status.Recovering, uint32(s.ID))
		}
	}
	for _, m := range a.Modules {
		if !m.Removed() {
			status.Modules = append(status.Modules, client.Module{Name: m.Name, Version: m.Version})
		}
	}
	return status
}

func (v view) describeProxies(parents map[object.ProxyID]object.ProxyID, cluster *atlas.ClusterStatus) []client.ProxyStatus {
	objects := map[object.ProxyID]int{}
	for _, report := range v.reports {
		objects[report.Holder] += report.Objects
	}
	proxies := []client.ProxyStatus{}
	supports := make([]format.Version, len(v.Proxies)) // the leader's atlas may have fewer proxies, or more
	copy(supports, cluster.Newest)
	fullness := make([]traffic.Fullness, len(v.Proxies))
	copy(fullness, cluster.Fullness)
	for i, p := range v.Proxies {
		if p.State != atlas.Removed {
			proxies = append(proxies, client.ProxyStatus{
				Name: p.Name, Region: v.region(p.Region), Up: v.up(p.ID), Parent: v.proxy(parents[p.ID]),
				Objects: objects[p.ID], ID: uint32(p.ID), State: p.State.String(), URL: p.URL, Shelf: uint32(p.Shelf),
				NewestVersion: int(supports[i]), Load: int(fullness[i].Load), Full: fullness[i].Full,
			})
		}
	}
	return proxies
}

func (v view) up(id object.ProxyID) bool {
	p := v.Proxy(id)
	return p != nil && (p.State == atlas.Up || p.State == atlas.Leaving && p.SilentIn == 0)
}

func (v view) describeRegions() []client.RegionStatus {
	regions := make([]client.RegionStatus, len(v.Regions))
	for i, r := range v.Regions {
		regions[i] = client.RegionStatus{Name: r.Name, RoundTripsMs: map[string]float64{}}
		if int(r.Parent) != i {
			regions[i].Parent = v.region(r.Parent)
		}
		for to, trip := range r.RoundTrips {
			if trip > 0 && to != i {
				regions[i].RoundTripsMs[v.region(atlas.RegionID(to))] = operations.Millis(trip.Round(10 * time.Microsecond))
			}
		}
	}
	return regions
}

func (v view) describeShelves() []client.ShelfStatus {
	shelves := []client.ShelfStatus{}
	for i := range v.Shelves {
		shelf := &v.Shelves[i]
		if shelf.State == atlas.Retired || shelf.State == atlas.Lost {
			continue
		}
		report := v.reports[shelf.ID]
		shelves = append(shelves, client.ShelfStatus{
			ID: uint32(shelf.ID), Region: v.region(shelf.Region), State: shelf.State.String(),
			Home: v.proxy(shelf.Home), Holder: v.proxy(report.Holder), Term: report.Term,
			Voters: v.lives(shelf.Voters), Healthy: v.proxies(report.Healthy), Objects: report.Objects,
			Short: report.Short, Stranded: report.Holder == 0 && (shelf.Stranded || v.lacksQuorum(shelf, report.Members)),
			Timeless: report.Holder != 0 && report.Timeless, NoRoom: report.NoRoom,
		})
	}
	return shelves
}

// lacksQuorum judges by the members that the shelf's last leader reported. The
// planned voters are a poorer guide: a shelf without a leader cannot adopt them.
func (v view) lacksQuorum(shelf *atlas.Shelf, members []object.ProxyID) bool {
	if len(members) == 0 {
		members = shelf.Voters
	}
	up := 0
	for _, id := range members {
		if v.up(id) {
			up++
		}
	}
	return len(members) > 0 && 2*up <= len(members)
}

func (v view) describeHot(cluster *atlas.ClusterStatus) []client.HotObject {
	objects := []client.HotObject{}
	for _, report := range cluster.Shelves {
		for _, hot := range report.Hot {
			demand := map[string]float64{}
			for _, d := range hot.Demand {
				demand[v.region(d.Region)] += float64(d.Rate)
			}
			objects = append(objects, client.HotObject{Key: string(hot.Key), Holder: v.proxy(report.Holder), Rate: float64(hot.Rate), Demand: demand})
		}
	}
	slices.SortStableFunc(objects, func(a, b client.HotObject) int { return cmp.Compare(b.Rate, a.Rate) })
	return objects
}

func (v view) describeMoves(cluster *atlas.ClusterStatus) []client.Move {
	moves := []client.Move{}
	for _, report := range cluster.Shelves {
		for _, m := range report.Moves {
			if to := v.reports[m.To].Holder; to != 0 && report.Holder != 0 {
				moves = append(moves, client.Move{From: v.proxy(report.Holder), To: v.proxy(to), Objects: m.Objects})
			}
		}
	}
	return moves
}
