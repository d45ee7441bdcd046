package admit

import "time"

const (
	// SmallAnswer is the size up to which answers are not counted.
	SmallAnswer = 8 << 10
	// AnswerGrace is how long a client has to take an answer while others need the room.
	AnswerGrace = time.Second
)

// Audience is whom an answer is for.
type Audience struct {
	name   string
	margin int // see room
}

// All users together get half of the room at most, and strangers an eighth.
var ForService, ForUser, ForStranger = Audience{"services", 0}, Audience{"users", 1}, Audience{"strangers", 7}

// Answers is the room for large answers that their clients have yet to take. A slow client loses its connection.
type Answers struct{ room }

func NewAnswers(bytes int) *Answers { return &Answers{newRoom(bytes, AnswerGrace)} }

// Admit takes room for an answer, until Release. It may come both before the answer is made and afterwards.
func (a *Answers) Admit(c *Connection, to Audience, bytes int, now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c.answer != nil {
		if c.answer.size >= bytes {
			return true
		}
		a.release(c.answer)
	}
	for !a.fits(to.name, bytes, to.margin) {
		fullForAll := len(a.held) > 0 && !a.fits(to.name, bytes, 0)
		if a.held[to.name] == 0 && !fullForAll {
			break // no answer is too large ever to be sent
		}
		slow := a.evict(now, func(t *Transfer) bool { return fullForAll || t.owner == to.name })
		if slow == nil {
			return false
		}
		_ = slow.Socket.Close()
	}
	c.answer = a.begin(to.name, c, now)
	a.resize(c.answer, bytes)
	return true
}

// Release gives back the room of a connection's answer, if it has any.
func (a *Answers) Release(c *Connection) {
	if c.answer != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.release(c.answer)
		c.answer = nil
	}
}
