package feedpage

import (
	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	usualPageBytes, leastPageBytes = 4 << 20, 256 << 10
	// pageTime is how long a page should take, from its request to that of the next. Keepers get twice that to answer.
	pageTime object.Millis = 1000
)

// Bytes is the size of the next page, for a consumer that has not asked for one.
//
// A page waits for its farthest keeper, and the next needs its cursor. So a consumer gets one page for each round trip, and
// only a larger page makes it faster. But a page must also cross the narrowest link on its way before anybody gives up on it.
// So a consumer that is behind gets what would take pageTime at the speed of its last page.
//
// Only slow keepers take it below usualPageBytes. A consumer may need seconds for a page of any size, as for a warehouse's
// commit, and smaller pages would only leave it further behind.
func Bytes(p changefeed.Pace, now object.Millis) int {
	if p.Bytes <= 0 {
		return usualPageBytes
	}
	return max(inPageTime(p, now), min(p.Bytes, usualPageBytes))
}

// inPageTime is the size that would take pageTime, if the last page has taken until now.
func inPageTime(p changefeed.Pace, now object.Millis) int {
	took := max(now-p.Asked, pageTime/2)
	if !p.Full {
		took = max(took, pageTime)
	}
	return int(min(max(int64(min(p.Bytes, changefeed.MaxPageBytes))*int64(pageTime)/int64(took), leastPageBytes), changefeed.MaxPageBytes))
}

// NotePace puts into a page's cursor when it was asked for, and how large it could be. Its keepers had answered by made.
func (p *Page) NotePace(asked, made object.Millis, bytes int) {
	p.Cursor.Pace = changefeed.Pace{}
	if !p.More && len(p.Unreached) == 0 {
		return
	}
	taken := 0
	for _, records := range p.Records {
		taken += len(records)
	}
	pace := changefeed.Pace{Asked: asked, Bytes: bytes, Full: taken > bytes/2}
	if next := inPageTime(pace, made); min(bytes, next) < usualPageBytes {
		pace = changefeed.Pace{Asked: asked, Bytes: next} // the consumer's own time then has no say
	}
	p.Cursor.Pace = pace
}
