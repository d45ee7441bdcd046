package api

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestUnreadAnswersMakeWayOnceTheyHaveHadTheirTime(t *testing.T) {
	open := func() (*connection, net.Conn) {
		ours, theirs := net.Pipe()
		return &connection{socket: socket{Conn: ours}}, theirs
	}
	a, now := &answers{free: 100}, time.Now()
	slow, client := open()
	second, _ := open()
	third, _ := open()
	if !a.admit(slow, forService, 50, now) || a.admit(second, forService, 50, now) || !a.admit(second, forService, 20, now) {
		t.Fatal("the larger answer should be turned away, and the smaller let in")
	}
	if !a.admit(third, forService, 40, now.Add(answerGrace)) {
		t.Fatal("an answer that nobody reads kept its room")
	}
	_ = client.SetDeadline(now.Add(time.Minute))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the slow client's connection is still open: %v", err)
	}
	for _, c := range []*connection{slow, second, third} {
		a.release(c)
	}
	if a.free != 100 {
		t.Errorf("%d of 100 bytes are free in the end", a.free)
	}
}

func TestUsersAndStrangersLeaveRoomForOthersAnswers(t *testing.T) {
	a, now := &answers{free: 8000}, time.Now()
	for _, c := range []struct {
		to   audience
		most int
	}{{forStranger, 1000}, {forUser, 3500}, {forService, 3500}} {
		taken := 0
		for a.admit(&connection{}, c.to, 10, now) {
			taken += 10
		}
		if taken > c.most || taken < c.most-50 {
			t.Errorf("audience %d got %d bytes, and should get nearly %d", c.to, taken, c.most)
		}
	}
}
