package server

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/statefile"
)

// uptimeSlack is how far the file may be off before it is written again.
const uptimeSlack object.Millis = 2000

// uptime ties atlas.Atlas.Past to the machine's monotonic clock, which runs on while the proxy is stopped.
// So a proxy that starts again within the same boot knows how much time has passed, whatever the wall clocks say.
// Its file is only a help: without it, a stop is made up slowly.
type uptime struct {
	path  string
	saved uptimeMark
	// atStart is a time that had come when this run began, or 0. An atlas with an earlier one has yet to count the stop.
	atStart object.Millis
	// noted is the time of the last atlas. It stands still while most clocks are slow.
	noted object.Millis
}

type uptimeMark struct {
	Boot       string        `json:"boot"`
	PastAtBoot object.Millis `json:"past_at_boot"`
}

// startUptime begins a boot's file with the atlas that the proxy starts on, since it may stop before the next comes.
func startUptime(path, boot string, a *atlas.Atlas, mono time.Duration) *uptime {
	u := readUptime(path, boot, mono)
	u.note(a, mono)
	return u
}

// readUptime takes the boot's ID, which is empty if it is not known.
func readUptime(path, boot string, mono time.Duration) *uptime {
	u := &uptime{path: path}
	if found, _ := statefile.Read(path, &u.saved); found && boot != "" && u.saved.Boot == boot {
		u.atStart = u.saved.PastAtBoot + object.Millis(mono.Milliseconds())
	} else {
		u.saved = uptimeMark{Boot: boot}
	}
	return u
}

// note takes the time of a new atlas, unless that has no shelves, and so may have it from one wrong clock. Only one goroutine may call it.
func (u *uptime) note(a *atlas.Atlas, mono time.Duration) {
	mark := uptimeMark{u.saved.Boot, a.Past - object.Millis(mono.Milliseconds())}
	off := mark.PastAtBoot - u.saved.PastAtBoot
	stands := a.Past == u.noted && u.saved.PastAtBoot != 0
	u.noted = a.Past
	if len(a.Shelves) == 0 || a.Past <= u.atStart || stands || max(off, -off) <= uptimeSlack {
		return
	}
	if err := statefile.Write(u.path, mark); err == nil { // or the next atlas tries again
		u.saved = mark
	}
}
