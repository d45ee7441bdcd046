package client

import "time"

// Status is the answer of GET /v1/status.
type Status struct {
	// Proxy is the name of the proxy that answered.
	Proxy        string `json:"proxy"`
	AtlasVersion uint64 `json:"atlas_version"`
	Placement    string `json:"placement"`
	// ClusterID is different in every cluster, and never changes.
	ClusterID string `json:"cluster_id,omitempty"`
	// Run is different after each start of that proxy.
	Run string `json:"run,omitempty"`
	// Outage dates a recovery of the atlas at that proxy. Only a local status has it.
	Outage string `json:"outage,omitempty"`
	// ClusterVersion is that of the formats which proxies send and store. RequiredVersion is
	// the one that every proxy must support, and is higher only while ClusterVersion rises.
	ClusterVersion  int `json:"cluster_version"`
	RequiredVersion int `json:"required_version"`
	// Complete is false if the atlas's leader could not be reached. Only what the
	// proxy's own atlas knows is then filled in: no holders, counts or demand.
	Complete bool `json:"complete"`
	// Settled means that every proxy that is up has just answered, and leads its
	// own shelf, and that every shelf has all its planned voters, healthy.
	Settled     bool   `json:"settled"`
	AtlasLeader string `json:"atlas_leader"`
	// AtlasVoters are the proxies that should vote in the atlas's own group.
	AtlasVoters []string `json:"atlas_voters"`

	Proxies []ProxyStatus  `json:"proxies"` // all but the removed
	Regions []RegionStatus `json:"regions"`
	Shelves []ShelfStatus  `json:"shelves"` // all but the retired and the lost
	Hot     []HotObject    `json:"hot"`     // busiest first
	Moves   []Move         `json:"moves"`   // a sample of the last second
	Modules []Module       `json:"modules"`
	// Failing lists the procedures that have errors in at least 5 of their recent calls, and in 5% of them.
	Failing []FailingProcedure `json:"failing,omitempty"`
	// BusyProcedures begins with the one that has taken the most time.
	BusyProcedures []BusyProcedure `json:"busy_procedures,omitempty"`
	// Refusals has what the proxies have refused in the last seconds, the highest priority first.
	Refusals []Refusals `json:"refusals,omitempty"`
	// Recovering lists the lost shelves whose objects are not back yet.
	Recovering []uint32 `json:"recovering,omitempty"`
	// Restore is set in a cluster that has been restored, or is being so.
	Restore *Restore `json:"restore,omitempty"`
	// Outages says which shelves have stopped, or whether the atlas has, and what to do. See to them in order.
	Outages []Outage `json:"outages,omitempty"`
	// Warnings says what is wrong on shelves that serve, worst first.
	Warnings []Warning `json:"warnings,omitempty"`
	// RestartStrands lists the shelves that a restart of the proxy that answered would strand, because they have
	// no voter to spare. 0 stands for the atlas. Client.RestartStrands also counts those that depend on them.
	RestartStrands []uint32 `json:"restart_strands,omitempty"`
	// Traffic is filled in only for ?traffic=true. See Client.Traffic.
	Traffic []TrafficSample `json:"traffic,omitempty"`
}

// Refusals is the reads and writes of one priority that get 429 or 503 for one reason.
type Refusals struct {
	// Reason is door, holder, pending, caller, memory, costly, large, follow_ups, feeds, unavailable or other.
	Reason   string   `json:"reason"`
	Priority Priority `json:"priority"`
	Rate     float32  `json:"rate"` // a second
	// Proxies counts those whose clients get them, and MostAt names the one with most.
	Proxies int    `json:"proxies"`
	MostAt  string `json:"most_at"`
}

// Outage is the shelves that have stopped for one cause.
type Outage struct {
	// Cause is cut_off, minority, old_disks, unsure_disk, no_quorum, no_permit, no_partner, no_leader, recovering or restoring.
	// It may also be second_cluster, which has no groups.
	Cause  string   `json:"cause"`
	Groups []uint32 `json:"groups"` // shelves, and 0 for the atlas
	// Problem and Advice are for people. The advice says when the commands are safe to run.
	Problem  string   `json:"problem"`
	Advice   string   `json:"advice"`
	Commands []string `json:"commands,omitempty"`
}

// Warning is a shortage or a backlog that needs an operator.
type Warning struct {
	// Cause is memory, follow_ups_full, follow_ups_late, follow_ups_failed, broken_link, bad_host, feeds_disk or feeds_copying.
	Cause string `json:"cause"`
	// Refusing is set if ordinary writes are refused for it.
	Refusing bool `json:"refusing"`
	// Problem and Advice are for people.
	Problem string `json:"problem"`
	Advice  string `json:"advice"`
}

// TrafficSample is the operations that all proxies answered during five seconds.
type TrafficSample struct {
	// AgeMs is how long ago those ended.
	AgeMs int64 `json:"age_ms"`
	// Reporting counts the proxies that the sample covers, and Proxies all that there were.
	Reporting int `json:"reporting"`
	Proxies   int `json:"proxies"`
	// Rates has the operations a second by outcome: succeeded, rejected, error, refused, unknown and invalid.
	Rates map[string]float32 `json:"rates"`
	Waits []Waits            `json:"waits"` // of the 12 commonest operations
}

// Waits has percentiles of the waits of one kind of operation, without those that were refused or invalid.
type Waits struct {
	Operation string  `json:"operation"` // a procedure's name, or else get, put, delete or txn
	Count     uint64  `json:"count"`
	P50Ms     float64 `json:"p50_ms"`
	P90Ms     float64 `json:"p90_ms"`
	P99Ms     float64 `json:"p99_ms"`
}

// ProxyStatus describes one proxy.
type ProxyStatus struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Up     bool   `json:"up"`
	// Parent is the proxy's parent in the tree; "" at the root or out of the tree.
	Parent  string `json:"parent"`
	Objects int    `json:"objects"`
	ID      uint32 `json:"id"`    // changes when the proxy returns with an empty disk
	State   string `json:"state"` // up, down, absent or leaving
	URL     string `json:"url"`
	Shelf   uint32 `json:"shelf"` // the shelf that it normally leads; 0 for none
	// NewestVersion is the newest cluster version that its program supports, or 0 if it has not been heard lately.
	NewestVersion int `json:"newest_version,omitempty"`
	// Load is the percentage of its time that it lately spent running or waiting for a processor,
	// or 0 if it has not been heard. Full is set while its load makes messages wait.
	Load int  `json:"load"`
	Full bool `json:"full,omitempty"`
}

// RegionStatus describes one region.
type RegionStatus struct {
	Name   string `json:"name"`
	Parent string `json:"parent"` // "" at the root
	// RoundTripsMs has the measured round trips to other regions, by name.
	RoundTripsMs map[string]float64 `json:"round_trips_ms"`
}

// ShelfStatus describes one shelf.
type ShelfStatus struct {
	ID      uint32   `json:"id"`
	Region  string   `json:"region"`
	State   string   `json:"state"`   // creating, open or retiring
	Home    string   `json:"home"`    // the proxy that should lead it
	Holder  string   `json:"holder"`  // the proxy that does; "" if none is known
	Term    uint64   `json:"term"`    // 0 unless the atlas's leader hears the holder itself
	Voters  []string `json:"voters"`  // as planned
	Healthy []string `json:"healthy"` // voters that count toward a quorum
	Objects int      `json:"objects"`
	// Short is set while the shelf has fewer healthy voters than it should.
	Short bool `json:"short"`
	// Stranded is set while it has no holder, and has long had none or has too few
	// voters up to elect one. In a status that is not complete, it is set for any outage.
	Stranded bool `json:"stranded"`
	// Timeless is set while the clocks that its holder hears disagree, so that calls which need the time wait.
	Timeless bool `json:"timeless,omitempty"`
	// NoRoom is set while it waits for room: to replace a voter, to get back all its places, or to retire.
	NoRoom bool `json:"no_room,omitempty"`
}

// HotObject is a busy object and the regions that want it.
type HotObject struct {
	Key    string             `json:"key"`
	Holder string             `json:"holder"`
	Rate   float64            `json:"rate"`   // operations a second
	Demand map[string]float64 `json:"demand"` // the rate by region
}

// Move counts the objects that went from one proxy to another.
type Move struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Objects int    `json:"objects"`
}

// Module is a deployed version of some procedures.
type Module struct {
	Name    string `json:"module"`
	Version uint64 `json:"version"`
}

// Location is the answer of GET /v1/where/{key}.
type Location struct {
	Holder string `json:"holder"`
	Region string `json:"region"`
	Moves  uint64 `json:"moves"`
	// Path is what the arrows give along the tree: the proxy that was asked first, the holder last.
	Path []string `json:"path"`
	// Way is the proxies that an ordinary read has just come to, in the same order. Requests take
	// shortcuts past the tree, and detours if an arrow is old. It is empty if that read got no answer.
	Way []string `json:"way"`
	// Exists is false for an absent name, whose holder is the leader of the shelf that owns that name.
	Exists bool `json:"exists"`
}

// Page is the answer of GET /v1/objects?prefix=&after=&limit=&values=.
type Page struct {
	Keys    []string `json:"keys"`              // ascending; may be few or none even if more follow
	Objects []Object `json:"objects,omitempty"` // one for each key, if the values were asked for
	Next    string   `json:"next"`              // the next page's "after"; "" at the end
}

// Change is the answer to a change of membership: POST /v1/proxies/{name}/leave,
// /v1/proxies/{name}/remove, /v1/regions/{name}/drain or /v1/shelves/{id}/recover.
// The change has been agreed, and is carried out in the background.
type Change struct {
	AtlasVersion uint64 `json:"atlas_version"`
	Detail       string `json:"detail"`
}

// TokenSpec is the body of POST /v1/tokens.
type TokenSpec struct {
	Name     string   `json:"name"`
	Scopes   []string `json:"scopes"`            // read, write, call, monitor, deploy, admin
	Prefixes []string `json:"prefixes,omitzero"` // the keys that it may touch; nil means all, and an empty list is refused
	TTL      string   `json:"ttl,omitempty"`     // such as "720h"; none means for ever
	// Procedures are those that it may call, like "shop.hold" or "shop.*". Nil means all, and an empty list is refused.
	Procedures []string `json:"procedures,omitzero"`
	// Rate, in requests a second, and Connections limit it at each proxy. 0 means no limit.
	Rate        int `json:"rate,omitempty"`
	Connections int `json:"connections,omitempty"`
}

// Token describes a credential. Its Secret is told once, when it is made.
type Token struct {
	Name        string    `json:"name"`
	Scopes      []string  `json:"scopes"`
	Prefixes    []string  `json:"prefixes,omitzero"`
	Procedures  []string  `json:"procedures,omitzero"`
	Rate        int       `json:"rate,omitempty"`
	Connections int       `json:"connections,omitempty"`
	Expires     time.Time `json:"expires,omitzero"`
	Secret      string    `json:"secret,omitempty"`
}
