// Package memorybudget divides a proxy's memory among its uses. The core learns only the share for data: see package budget.
package memorybudget

// Budget is the bytes that a proxy's process may have. A budget of 0 means no limit, and all its shares are 0 too.
type Budget int

// Least is the smallest budget that leaves a useful share for data.
const Least Budget = 512 << 20

// fixed is what a proxy needs however little it stores: its code, the disk's
// buffers, arrows, links, and work that is under way.
const fixed = 192 << 20

// Data is the share for all that replicas keep: objects, receipts, outboxes and
// logs. The rest is for garbage between collections, and for the replicas that
// a full proxy has to take on when another is lost.
func (b Budget) Data() int { return max(int(b)-fixed, 0) / 2 }

// Bodies is the share for large requests that are under way.
func (b Budget) Bodies() int { return min(int(b)/16, 32<<20) }

// Answers is the share for large answers that their clients have yet to take.
func (b Budget) Answers() int { return min(int(b)/16, 256<<20) }

// Tokens is the share for users' tokens that have been verified. Checking one again costs half as much
// as its operation, so this takes what a small budget cannot spare.
func (b Budget) Tokens() int { return min(max(int(b)-2*fixed, 0)/16, 256<<20) }

// Connections is how many clients may be connected. An idle one costs a few
// kilobytes, and a busy one ten times as much.
func (b Budget) Connections() int { return int(b) / (128 << 10) }

// Strangers is how many TLS connections each port may have that have yet to show a token, or to prove
// to be a member's. Each can make TLS hold over 100 KiB, with garbage.
func (b Budget) Strangers() int { return int(b) >> 20 }

// Heap is the most that Go's runtime should hold. The rest is the program's code,
// and what its libraries map for themselves.
func (b Budget) Heap() int { return int(b) - int(b)/20 - 64<<20 }
