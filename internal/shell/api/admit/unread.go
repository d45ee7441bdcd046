package admit

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// serviceStacks keep most services apart. Each stands for many people, and may have thousands of connections.
const serviceStacks = 8

// unread is the connections that may have input. Those of strangers, of users and of each service take turns,
// by the last token that they have shown. So a crowd that comes faster than it can be read keeps no other unread.
type unread[T any] struct {
	stacks [int(Services) + serviceStacks][]Step[T] // oldest first
	count  int
	last   int // the stack that had the last turn
}

func (u *unread[T]) add(step Step[T], party Party, caller object.Caller) {
	stack := int(party)
	if party == Services {
		stack += int(caller % serviceStacks)
	}
	u.stacks[stack] = append(u.stacks[stack], step)
	u.count++
}

// next takes the oldest of a stack, until reading has fallen behind. It then takes the newest, so that some are served at once
// where otherwise all would be too late. If fresh is set, it takes none that can only be refused.
func (u *unread[T]) next(fresh bool, now time.Duration) (Step[T], bool) {
	return u.take(func(stack []Step[T]) (at int, wanted bool) {
		if now-stack[0].Since > shortWait {
			at = len(stack) - 1
		}
		return at, !fresh || !isStale(stack[at].Since, now)
	})
}

// overdue takes one that has been unread for some time.
func (u *unread[T]) overdue(after, now time.Duration) (Step[T], bool) {
	return u.take(func(stack []Step[T]) (at int, wanted bool) { return 0, now-stack[0].Since >= after })
}

func (u *unread[T]) take(choose func(stack []Step[T]) (at int, wanted bool)) (step Step[T], found bool) {
	for i := 1; i <= len(u.stacks) && u.count > 0; i++ {
		turn := (u.last + i) % len(u.stacks)
		if len(u.stacks[turn]) == 0 {
			continue
		}
		if at, wanted := choose(u.stacks[turn]); wanted {
			u.last = turn
			u.count--
			return takeEnd(&u.stacks[turn], at), true
		}
	}
	return step, false
}

// takeEnd removes the first or the last of some steps.
func takeEnd[T any](steps *[]Step[T], at int) (step Step[T]) {
	all := *steps
	step, all[at] = all[at], step
	if at == len(all)-1 {
		*steps = all[:at]
	} else {
		*steps = all[1:]
	}
	return step
}
