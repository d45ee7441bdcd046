package api

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

func TestUnreadAnswersMakeWayOnceTheyHaveHadTheirTime(t *testing.T) {
	open := func() (*conn, net.Conn) {
		ours, theirs := net.Pipe()
		return &conn{socket: socket{Conn: ours}, answering: true}, theirs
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
	for _, c := range []*conn{slow, second, third} {
		a.release(c)
	}
	if a.free != 100 {
		t.Errorf("%d of 100 bytes are free in the end", a.free)
	}
}

func TestAnAnswerWithoutRoomIsRefusedOnlyIfNothingHappened(t *testing.T) {
	h := start(t, Config{Limits: Limits{AnswerBytes: 1 << 20}})
	h.expect(h.send("PUT /v1/objects/a", `"`+strings.Repeat("x", 200<<10)+`"`), 200, "")
	for range 20 {
		h.expect(h.send("GET /v1/objects/a", ""), 200, "xxx")
	}
	hog := &conn{answering: true}
	for !h.server.answers.admit(hog, forService, 1<<20, time.Now()) { // until the last answer has been released
		time.Sleep(time.Millisecond)
	}
	h.server.answers.mu.Lock()
	hog.unsent.since = time.Now().Add(time.Hour)
	h.server.answers.mu.Unlock()
	h.expect(h.send("GET /v1/objects/a", ""), 429, `"refused"`)
	h.expect(h.send("POST /v1/txn", `{"get": ["a"]}`), 429, `"refused"`)
	h.expect(h.send("POST /v1/txn", `{"get": ["a"], "put": {"b": 1}}`), 504, `"unknown"`)
	h.expect(h.send("GET /v1/objects/b", ""), 200, "")
	h.server.answers.release(hog)
	h.expect(h.send("GET /v1/objects/a", ""), 200, "xxx")
}

func TestUsersAndStrangersLeaveRoomForOthersAnswers(t *testing.T) {
	a, now := &answers{free: 8000}, time.Now()
	for _, c := range []struct {
		to   audience
		most int
	}{{forStranger, 1000}, {forUser, 3500}, {forService, 3500}} {
		taken := 0
		for a.admit(&conn{}, c.to, 10, now) {
			taken += 10
		}
		if taken > c.most || taken < c.most-50 {
			t.Errorf("audience %d got %d bytes, and should get nearly %d", c.to, taken, c.most)
		}
	}
}
