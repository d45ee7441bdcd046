package changefeed

import "github.com/halden-market/fletch/internal/core/object"

const (
	usualPageBytes, leastPageBytes = 4 << 20, 256 << 10
	// pageTime is how long a page should take, from its request to that of the next. Keepers get twice that to answer.
	pageTime object.Millis = 1000
)

// PageBytes is the size of the next page, for a consumer that has not asked for one.
//
// A page waits for its farthest keeper, and the next needs its cursor. So a consumer gets one page for each round trip, and
// only a larger page makes it faster. But a page must also cross the narrowest link on its way before anybody gives up on it.
// So a consumer that is behind gets what would take pageTime at the speed of its last page. A retry gets less, since it comes later.
func (p Pace) PageBytes(now object.Millis) int {
	if p.Bytes <= 0 {
		return usualPageBytes
	}
	took := max(now-p.Asked, pageTime/2)
	if !p.Full {
		took = max(took, pageTime)
	}
	return int(min(max(int64(min(p.Bytes, MaxPageBytes))*int64(pageTime)/int64(took), leastPageBytes), MaxPageBytes))
}

// NotePace puts into a page's cursor when it was asked for, and how large it could be.
func (p *Page) NotePace(asked object.Millis, bytes int) {
	p.Cursor.Pace = Pace{}
	if !p.More && len(p.Unreached) == 0 {
		return
	}
	taken := 0
	for _, records := range p.Records {
		taken += len(records)
	}
	p.Cursor.Pace = Pace{Asked: asked, Bytes: bytes, Full: taken > bytes/2}
}
