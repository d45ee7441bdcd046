package access

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// rush measures all that is asked of a shelf's hot objects, whether or not each request reaches the holder.
type rush struct {
	demand, rejections meter
}

// HotRequests records some reads or operations on hot objects, and how many of them are rejected calls.
func (s *Stats) HotRequests(all, rejected uint32, now time.Duration) {
	s.rush.demand.count(float32(all), now)
	s.rush.rejections.count(float32(rejected), now)
}

// HotDemand tells the rates of both.
func (s *Stats) HotDemand(now time.Duration) (all, rejected float32) {
	return s.rush.demand.read(now), s.rush.rejections.read(now)
}

// SharedRead records a read that stands for many. It keeps the object hot, but does not say where that is wanted.
func (s *Stats) SharedRead(key object.Key, readers uint32, now time.Duration) {
	s.work.count(readWork, now)
	u, _ := s.count(key, 0, now)
	others := float32(readers) - 1
	u.load.count(others, now)
	u.rate.count(others, now)
}
