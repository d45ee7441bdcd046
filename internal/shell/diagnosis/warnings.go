package diagnosis

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/traffic"
)

// Warnings says what is wrong on shelves that serve, worst first. They follow from the
// cluster's state and not from its answers, so they show even while no client is being refused.
func Warnings(a *atlas.Atlas, cluster *atlas.ClusterStatus) []client.Warning {
	warnings := slices.Concat(memoryWarnings(a, cluster), followUpWarnings(cluster), linkWarnings(a, cluster), hostWarnings(a, cluster), feedWarnings(a, cluster))
	refusing := slices.DeleteFunc(slices.Clone(warnings), func(w client.Warning) bool { return !w.Refusing })
	return append(refusing, slices.DeleteFunc(warnings, func(w client.Warning) bool { return w.Refusing })...)
}

var refusedUnder = map[budget.Pressure]string{
	budget.High:   "writes that add over 4 KiB",
	budget.Severe: "new objects, and writes that add over 512 bytes",
	budget.Full:   "all writes but deletes and those that free memory",
}

func memoryWarnings(a *atlas.Atlas, cluster *atlas.ClusterStatus) (warnings []client.Warning) {
	for pressure := budget.Full; pressure > budget.None; pressure-- {
		names := proxiesWhere(a, cluster, func(f traffic.Fullness) bool { return budget.Pressure(f.Pressure) == pressure })
		if len(names) == 0 {
			continue
		}
		warnings = append(warnings, client.Warning{
			Cause: "memory", Refusing: pressure >= budget.Severe,
			Problem: fmt.Sprintf("Memory is short at %s. Shelves with a replica there refuse %s.", enumerate(names), refusedUnder[pressure]),
			Advice:  "Delete objects, add proxies, or restart those with more --memory.",
		})
	}
	return warnings
}

func hostWarnings(a *atlas.Atlas, cluster *atlas.ClusterStatus) []client.Warning {
	names := proxiesWhere(a, cluster, func(f traffic.Fullness) bool { return f.BadHost })
	if len(names) == 0 {
		return nil
	}
	return []client.Warning{{
		Cause:   "bad_host",
		Problem: fmt.Sprintf("A host steals too much time from %s. Shelves are handed from there to other voters.", enumerate(names)),
		Advice:  "If that lasts, move the machine to another host, or give it more cores.",
	}}
}

// feedWarnings says why feeds keep the cluster from settling.
func feedWarnings(a *atlas.Atlas, cluster *atlas.ClusterStatus) []client.Warning {
	if names := proxiesWhere(a, cluster, func(f traffic.Fullness) bool { return f.Feeds.NoRoom }); len(names) > 0 {
		return []client.Warning{{
			Cause: "feeds_disk", Refusing: slices.ContainsFunc(cluster.Fullness, func(f traffic.Fullness) bool { return f.Feeds.Refusing }),
			Problem: fmt.Sprintf("The disk is nearly full, or fails to write, at %s. Feeds may have fewer copies, and writes to their keys are refused if too few are left.", enumerate(names)),
			Advice:  "Make room or mend the disk, or lower the feeds' --max-disk.",
		}}
	}
	if names := proxiesWhere(a, cluster, func(f traffic.Fullness) bool { return f.Feeds.Uncopied }); len(names) > 0 {
		return []client.Warning{{
			Cause:   "feeds_copying",
			Problem: fmt.Sprintf("Feeds' changes at %s are not yet known to have all their copies.", enumerate(names)),
			Advice:  "Wait, and take no disk away meanwhile. If it lasts, check that the replicas of their shelves reach each other directly.",
		}}
	}
	return nil
}

// proxiesWhere names the proxies whose reports show something, in order.
func proxiesWhere(a *atlas.Atlas, cluster *atlas.ClusterStatus, shows func(traffic.Fullness) bool) (names []string) {
	for i, f := range cluster.Fullness[:min(len(cluster.Fullness), len(a.Proxies))] { // the leader's atlas may have more
		if shows(f) {
			names = append(names, a.Proxies[i].Name)
		}
	}
	slices.Sort(names)
	return names
}

func followUpWarnings(cluster *atlas.ClusterStatus) (warnings []client.Warning) {
	var full []object.ShelfID
	var late, failed int64
	for _, shelf := range cluster.Shelves {
		late += int64(shelf.Backlog.Late)
		failed += int64(shelf.Backlog.Failed)
		if shelf.Backlog.Full {
			full = append(full, shelf.ID)
		}
	}
	if len(full) > 0 {
		warnings = append(warnings, client.Warning{
			Cause: "follow_ups_full", Refusing: true,
			Problem: fmt.Sprintf("There is no room for more follow-ups on %s, of scheduled calls or of some endpoint. Calls that would add such a one there are refused.", nameGroups(full)),
			Advice:  "`fletch follow-ups list` shows what has piled up. Mend its cause, or `fletch follow-ups drop --all --state pending --for NAME`.",
		})
	}
	if late > 0 {
		warnings = append(warnings, client.Warning{
			Cause:   "follow_ups_late",
			Problem: fmt.Sprintf("Follow-ups are late: %s.", humanize.Comma(late)),
			Advice:  "`fletch follow-ups list --state late` shows them. An endpoint is down, or their objects are overloaded or out of reach.",
		})
	}
	if failed > 0 {
		warnings = append(warnings, client.Warning{
			Cause:   "follow_ups_failed",
			Problem: fmt.Sprintf("Follow-ups have failed, and will not be tried again: %s.", humanize.Comma(failed)),
			Advice:  "`fletch follow-ups list --state failed` says why. Mend the cause, and then retry or drop them.",
		})
	}
	return warnings
}

func linkWarnings(a *atlas.Atlas, cluster *atlas.ClusterStatus) []client.Warning {
	var pairs []string
	for _, pair := range cluster.Broken {
		if first, second := a.Proxy(pair.A), a.Proxy(pair.B); first != nil && second != nil { // the leader's atlas may have more
			pairs = append(pairs, min(first.Name, second.Name)+" to "+max(first.Name, second.Name))
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	slices.Sort(pairs)
	return []client.Warning{{
		Cause:   "broken_link",
		Problem: fmt.Sprintf("The network is broken from %s. Their messages go round through other proxies if they can, which is slower.", enumerate(pairs)),
		Advice:  "Check the routes, firewalls and packet sizes (MTU) between their peer ports, in both directions.",
	}}
}
