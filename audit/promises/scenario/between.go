package scenario

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/record"
	"promisecheck/rig"
)

// serversBetween has the command line talk through servers that mix answers up, give turns, are slow, or send a write twice.
func serversBetween(r *Run) {
	c := r.start(size(4, 1))
	c.checkOtherAnswers()
	c.checkTurns()
	c.checkHiddenServer()
}

func (c *cluster) checkOtherAnswers() {
	p := c.first()
	c.admin("PUT", objects+"other", `"wrong"`)
	for _, answer := range []func(rig.Request) rig.Reply{
		func(request rig.Request) rig.Reply { return p.Do(request.Method, objects+"other", request.Body) },
		func(rig.Request) rig.Reply {
			return rig.Reply{Answer: record.Answer{Status: 200, Body: `{"status":"maintenance"}`}}
		},
	} {
		confused := c.run.front(p, func(request rig.Request, pass func() rig.Reply) rig.Reply {
			if strings.HasPrefix(request.Path, objects) {
				return answer(request)
			}
			return pass()
		})
		c.demand("CLIENT-8", "a read with another answer", exit(c.Command(p, "get", "mine", "--url", confused.URL, "--timeout", "2s")), 1)
		c.demand("CLIENT-8", "a write with another answer", exit(c.Command(p, "put", "mine", "1", "--url", confused.URL, "--timeout", "2s")), 3)
	}
}

// checkTurns lists a second server, which must get no copy while the first gives a turn, or is slow and shows life.
func (c *cluster) checkTurns() {
	const wait = 2 * time.Second
	p, r := c.first(), c.run
	for what, first := range map[string]func(pass func() rig.Reply) rig.Reply{
		"gives a turn": func(func() rig.Reply) rig.Reply {
			return rig.Reply{Header: http.Header{"Retry-After": {"2"}, "Content-Type": {"application/problem+json"}},
				Answer: record.Answer{Status: 429, Body: `{"code":"overloaded","outcome":"refused","detail":"this proxy has more requests than it can take"}`}}
		},
		"is busy": func(pass func() rig.Reply) rig.Reply {
			time.Sleep(wait)
			return pass()
		},
	} {
		var mu sync.Mutex
		var attempts []time.Time
		var copies atomic.Int32
		near := r.front(p, func(request rig.Request, pass func() rig.Reply) rig.Reply {
			mu.Lock()
			if request.Method == "PUT" {
				attempts = append(attempts, time.Now())
			}
			isFirst := request.Method == "PUT" && len(attempts) == 1
			mu.Unlock()
			if isFirst {
				return first(pass)
			}
			return pass()
		})
		next := r.front(p, func(request rig.Request, pass func() rig.Reply) rig.Reply {
			if request.Method == "PUT" {
				copies.Add(1)
			}
			return pass()
		})
		code, said := c.Command(p, "put", "turn", "1", "--url", near.URL+","+next.URL)
		near.Close()
		early := len(attempts) > 1 && attempts[1].Sub(attempts[0]) < wait
		r.Check("CLIENT-9", code == 0 && copies.Load() == 0 && !early, "while its proxy %s, a command sends %d copies, asks that at %v, and exits with %d: %s", what, copies.Load(), attempts, code, said)
	}
}

// checkHiddenServer has one that adds no header send each write to a proxy that is well, and then pass on the answer of one that is cut off.
func (c *cluster) checkHiddenServer() {
	well, cutOff := c.first(), c.In("frankfurt")[0]
	defer c.Cut(cutOff)()
	c.run.sleep(3 * time.Second)
	var refusals atomic.Int32
	hidden := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, in *http.Request) {
		body, _ := io.ReadAll(in.Body)
		pass := func(to *rig.Proxy) (status int, header http.Header, answer []byte) {
			out, _ := http.NewRequestWithContext(in.Context(), in.Method, to.URL()+in.RequestURI, bytes.NewReader(body))
			out.Header, out.Close = in.Header.Clone(), true
			response, err := new(http.Transport).RoundTrip(out)
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			defer response.Body.Close()
			answer, _ = io.ReadAll(response.Body)
			return response.StatusCode, response.Header, answer
		}
		status, header, answer := pass(well)
		if in.Method != "GET" {
			if status, header, answer = pass(cutOff); status == 503 {
				refusals.Add(1)
			}
		}
		maps.Copy(w.Header(), header)
		w.WriteHeader(status)
		_, _ = w.Write(answer)
	}))
	defer hidden.Close()
	code, said := c.Command(well, "put", "twice@osaka", "1", "--url", hidden.URL, "--timeout", "3s")
	c.run.need(refusals.Load() > 0 && well.Do("GET", objects+"twice@osaka", "").Status == 200, "no write ran whose copy was refused: %s", said)
	c.demand("CLIENT-10", "a write that has run, and whose copies were refused", exit(code, said), 3)
}
