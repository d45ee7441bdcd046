package node

import (
	"slices"
	"sort"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// mostPassing is how many urgent requests in a row may pass one whose turn has come.
const mostPassing = 7

// lanes decide the order of the work that waits.
//
// Requests for hot objects take turns with all others, so a sale holds up nothing else. Among them, those of high
// priority are urgent, and pass the rest however long those have waited. A sale's checkouts thus wait for no backlog
// of holds, even before the origins' windows have closed. The rest keep one turn in eight, so they cannot starve.
type lanes struct {
	cool, hot, urgent lane

	hotWent bool // last
	passing int  // the urgent requests that have gone since the last hot one
}

// lane is sorted by turn.
type lane []arrival

func (l *lanes) len() int { return len(l.cool) + l.hotLen() }

// hotLen counts the requests for hot objects.
func (l *lanes) hotLen() int { return len(l.hot) + len(l.urgent) }

func (l *lanes) push(a arrival) {
	switch route := a.message.Routing(); {
	case !route.Hot:
		l.cool.push(a)
	case route.Priority == object.High:
		l.urgent.push(a)
	default:
		l.hot.push(a)
	}
}

// pop removes the work that is next. There must be some.
func (l *lanes) pop() arrival {
	l.hotWent = len(l.cool) == 0 || !l.hotWent && l.hotLen() > 0
	switch {
	case !l.hotWent:
		return l.cool.pop()
	case l.urgentIsNext():
		l.passing++
		return l.urgent.pop()
	}
	l.passing = 0
	return l.hot.pop()
}

func (l *lanes) urgentIsNext() bool {
	return len(l.urgent) > 0 && (len(l.hot) == 0 || l.passing < mostPassing || l.urgent[0].turn() < l.hot[0].turn())
}

func (l *lane) push(a arrival) {
	at, turn := len(*l), a.turn()
	if at > 0 && (*l)[at-1].turn() > turn {
		at = sort.Search(at, func(i int) bool { return (*l)[i].turn() > turn })
	}
	*l = slices.Insert(*l, at, a)
}

// popReads removes the first reads, up to some number.
func (l *lane) popReads(most int) (reads []arrival) {
	*l = slices.DeleteFunc(*l, func(a arrival) bool {
		_, isRead := a.message.(*wire.Read)
		taken := isRead && len(reads) < most
		if taken {
			reads = append(reads, a)
		}
		return taken
	})
	return reads
}

func (l *lane) pop() arrival {
	first := (*l)[0]
	(*l)[0] = arrival{}
	*l = (*l)[1:]
	return first
}
