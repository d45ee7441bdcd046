package load

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"promisecheck/record"
	"promisecheck/rig"
)

// clusterClock dates attempts as openapi.yaml says: by the time in the last success, and what has passed since that was asked for.
type clusterClock struct {
	last atomic.Pointer[clockReading]
}

type clockReading struct {
	millis int64
	asked  time.Time
}

func (k *clusterClock) learn(reply rig.Reply) {
	if millis, err := strconv.ParseInt(reply.Header.Get("Fletch-Time"), 10, 64); err == nil && reply.Status == 200 {
		k.last.Store(&clockReading{millis, time.Now().Add(-reply.Took)})
	}
}

// date gives half of all attempts a Fletch-Sent, since Fletch's clients send one and others do not. A few are an hour ahead.
func (k *clusterClock) date(r *rig.Request) (dated bool) {
	last := k.last.Load()
	if last == nil || chance(0.5) {
		return false
	}
	since := time.Since(last.asked)
	if chance(0.02) {
		since += time.Hour
	}
	r.Headers = append(r.Headers, fmt.Sprint("Fletch-Sent: ", last.millis+since.Milliseconds()))
	return true
}

// Balancer stands between a client and a region. It spells each body anew, and sends half of the writes twice.
// It then passes on only the second answer.
type Balancer struct {
	// Hidden counts the writes that ran, and whose client got a 429 or a 503.
	Hidden atomic.Int64
}

// pass sends a request on, and notes in the attempt what became of it.
func (b *Balancer) pass(r rig.Request, to, other *rig.Proxy, attempt *record.Attempt) rig.Reply {
	r.Headers = append(r.Headers, "X-Forwarded-For: 127.0.0.1")
	var first rig.Reply
	if r.Method != "" && chance(0.5) {
		first = other.Send(r)
		attempt.Timeout += first.Took
	}
	r.Body = respell(json.RawMessage(r.Body))
	reply := to.Send(r)
	reply.Forwarded, reply.NotSent = true, false
	if reply.AtProxy != 0 {
		reply.AtProxy += first.Took
	}
	if first.Status == 200 && (reply.Status == 429 || reply.Status == 503) {
		b.Hidden.Add(1)
	}
	return reply
}

// respell gives equal JSON, with other white space, escapes in its names, and those in a random order.
func respell(text json.RawMessage) string {
	var object map[string]json.RawMessage
	if json.Unmarshal(text, &object) != nil || object == nil {
		return string(text)
	}
	var members []string
	for name, value := range object {
		members = append(members, fmt.Sprintf(`"\u%04x%s" : %s`, name[0], name[1:], respell(value)))
	}
	return "{ " + strings.Join(members, ",\n") + " }"
}
