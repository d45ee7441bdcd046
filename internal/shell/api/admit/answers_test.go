package admit

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestUnreadAnswersMakeWayOnceTheyHaveHadTheirTime(t *testing.T) {
	open := func() (*Connection, net.Conn) {
		ours, theirs := net.Pipe()
		return &Connection{Socket: Socket{Conn: ours}}, theirs
	}
	a, now := NewAnswers(100), time.Now()
	slow, client := open()
	second, _ := open()
	third, _ := open()
	if !a.Admit(slow, ForService, 50, now) || a.Admit(second, ForService, 50, now) || !a.Admit(second, ForService, 20, now) {
		t.Fatal("the larger answer should be turned away, and the smaller let in")
	}
	if !a.Admit(third, ForService, 40, now.Add(AnswerGrace)) {
		t.Fatal("an answer that nobody reads kept its room")
	}
	_ = client.SetDeadline(now.Add(time.Minute))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the slow client's connection is still open: %v", err)
	}
	for _, c := range []*Connection{slow, second, third} {
		a.Release(c)
	}
	if a.free != 100 {
		t.Errorf("%d of 100 bytes are free in the end", a.free)
	}
}

func TestUsersAndStrangersLeaveRoomForOthersAnswers(t *testing.T) {
	a, now := NewAnswers(8000), time.Now()
	for _, c := range []struct {
		to   Audience
		most int
	}{{ForStranger, 1000}, {ForUser, 3500}, {ForService, 3500}} {
		taken := 0
		for a.Admit(&Connection{}, c.to, 10, now) {
			taken += 10
		}
		if taken > c.most || taken < c.most-50 {
			t.Errorf("audience %v got %d bytes, and should get nearly %d", c.to, taken, c.most)
		}
	}
}
