package each

// Outcome is what has become of a key.
type Outcome string

// The outcomes. A later run sees to all but the first three again.
const (
	Succeeded Outcome = "succeeded"
	Rejected  Outcome = "rejected" // by the procedure's reject()
	Gone      Outcome = "gone"     // it was deleted after it was listed, and its call had no effect
	Failed    Outcome = "failed"   // for an error in the procedure, with no effect
	Unknown   Outcome = "unknown"  // its call may have run
	Waiting   Outcome = "waiting"  // the job stopped before its call ran
	Repeated  Outcome = "repeated" // it was unknown, and gets another call
)

func (o Outcome) final() bool { return o == Succeeded || o == Rejected || o == Gone }

// Counts has the number of keys with each outcome. Those that were repeated have another too.
type Counts struct {
	Succeeded int `json:"succeeded"`
	Rejected  int `json:"rejected"`
	Gone      int `json:"gone"`
	Failed    int `json:"failed"`
	Unknown   int `json:"unknown"`
	Repeated  int `json:"repeated"`
}

func (c *Counts) add(o Outcome) {
	switch o {
	case Succeeded:
		c.Succeeded++
	case Rejected:
		c.Rejected++
	case Gone:
		c.Gone++
	case Failed:
		c.Failed++
	case Unknown:
		c.Unknown++
	case Repeated:
		c.Repeated++
	case Waiting: // like all that have not been listed yet
	}
}

// Total counts each key once.
func (c Counts) Total() int { return c.Succeeded + c.Rejected + c.Gone + c.Failed + c.Unknown }
