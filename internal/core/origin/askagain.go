package origin

// LastRequestID is at least that of any request that has been sent.
func (t *tracker) LastRequestID() uint64 { return t.lastID }

// AskAgain sends a request under a new ID, so that no reply to an earlier try counts.
func (t *tracker) AskAgain(requestID uint64) {
	r := t.pending[requestID]
	if r == nil {
		return
	}
	delete(t.pending, requestID)
	t.lastID++
	r.id = t.lastID
	t.pending[r.id] = r
	t.retry(r)
}
