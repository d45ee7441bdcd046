package admit

import (
	"container/list"
	"sync"
	"time"
)

const (
	// SmallAnswer is the size up to which answers are not counted.
	SmallAnswer = 8 << 10
	// AnswerGrace is how long a client has to take an answer while others need the room.
	AnswerGrace = time.Second
)

// Audience is whom an answer is for.
type Audience uint8

const (
	ForService Audience = iota
	ForUser
	ForStranger
	audiences
)

// leaves is how much room an audience must leave free for each byte that it holds.
// So all users together get half of the room at most, and strangers an eighth.
var leaves = [audiences]int{ForUser: 1, ForStranger: 7}

// Answers bounds the memory of large answers that their clients have yet to take.
//
// An answer may have half of the room that is left for its audience, so the larger ones are turned
// away first. Before any is refused, clients that have left an answer unread for
// AnswerGrace lose their connections.
type Answers struct {
	mu     sync.Mutex
	free   int
	held   [audiences]int
	unsent [audiences]list.List // of *connection, oldest first
}

func NewAnswers(bytes int) *Answers { return &Answers{free: bytes} }

// unsent is a connection's share of that. answers.mu guards it.
type unsent struct {
	element  *list.Element
	audience Audience
	bytes    int
	since    time.Time
}

// Admit takes room for an answer, until Release.
func (a *Answers) Admit(c *Connection, to Audience, bytes int, now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for 2*bytes+leaves[to]*a.held[to] > a.free {
		slow := a.inTheWay(to, bytes)
		if slow == nil {
			break // no answer is too large ever to be sent
		}
		if now.Sub(slow.unsent.since) < AnswerGrace {
			return false
		}
		_ = slow.Socket.Close()
		a.remove(slow)
	}
	c.answering = true
	a.free -= bytes
	a.held[to] += bytes
	c.unsent = unsent{a.unsent[to].PushBack(c), to, bytes, now}
	return true
}

// inTheWay finds the oldest unsent answer: of the same audience, unless the room is full for all.
func (a *Answers) inTheWay(of Audience, bytes int) (oldest *Connection) {
	for other := range audiences {
		if first := a.unsent[other].Front(); first != nil && (other == of || 2*bytes > a.free) {
			if c := first.Value.(*Connection); oldest == nil || c.unsent.since.Before(oldest.unsent.since) {
				oldest = c
			}
		}
	}
	return oldest
}

// Release gives back the room of a connection's answer, if it has any.
func (a *Answers) Release(c *Connection) {
	if !c.answering {
		return
	}
	c.answering = false
	a.mu.Lock()
	defer a.mu.Unlock()
	a.remove(c)
}

func (a *Answers) remove(c *Connection) {
	if c.unsent.element != nil {
		a.unsent[c.unsent.audience].Remove(c.unsent.element)
		a.held[c.unsent.audience] -= c.unsent.bytes
		a.free += c.unsent.bytes
		c.unsent = unsent{}
	}
}
