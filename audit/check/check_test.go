package check

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"fletchaudit/record"
)

// A story is a record under construction. Each operation follows the last, unless it is moved.
type story struct {
	record.Record
	named map[string]*record.Op
}

func (s *story) add(label string, kind record.Kind, name, request string, status int, body string) *record.Op {
	op := &record.Op{N: len(s.Ops) + 1, Kind: kind, Name: name}
	if err := json.Unmarshal([]byte(request), &op.Request); err != nil {
		panic(err)
	}
	outcome := map[int]record.Outcome{200: record.OK, 404: record.OK, 409: record.Rejected, 412: record.Rejected, 503: record.Refused, 504: record.Unknown}
	at := time.Duration(10 * op.N)
	op.Attempts = []record.Attempt{{Proxy: "p", Sent: at, Done: at + 5, Status: status, Outcome: outcome[status], RetryAfter: true, Body: []byte(body)}}
	s.Ops, s.named[label] = append(s.Ops, op), op
	return op
}

func (s *story) get(label, key string, version int, value string) *record.Op {
	return s.add(label, record.Get, key, `{"get":["`+key+`"]}`, 200, seen(version, value))
}

func (s *story) attempt(label string) *record.Attempt { return &s.named[label].Attempts[0] }

func (s *story) edit(label string, pairs ...string) {
	a := s.attempt(label)
	a.Body = []byte(strings.NewReplacer(pairs...).Replace(string(a.Body)))
}

// overlap makes operations concurrent with each other.
func (s *story) overlap(labels ...string) {
	for _, label := range labels {
		s.attempt(label).Sent, s.attempt(label).Done = s.attempt(labels[0]).Sent, s.attempt(labels[len(labels)-1]).Done
	}
}

// forget makes a repeat get 410, so long after the first answer.
func (s *story) forget(after time.Duration) {
	op := s.named["a over b"]
	op.ID = "01900000-0000-7000-8000-000000000000"
	op.Attempts[1] = record.Attempt{Sent: after, Done: after + 1, Status: 410, Outcome: record.Unknown}
}

// oldCode makes a call at proxy q miss the second deploy, which proxy p answered during a fault.
func (s *story) oldCode(cut ...string) {
	s.edit("b over a", `"code":2`, `"code":1`)
	s.attempt("b over a").Proxy = "q"
	s.Faults = []record.Fault{{From: 18, To: 22, Cut: cut}}
}

// keepWaiting makes a refusal come a second after its Fletch-Timeout.
func (s *story) keepWaiting() {
	a := s.attempt("refused")
	a.Timeout, a.Waited, a.Done = time.Second, 2*time.Second, a.Sent+2*time.Second
}

// pause stops proxy p, which is then silent for so long.
func (s *story) pause(length time.Duration) {
	s.Faults = []record.Fault{{To: length, Stopped: []string{"p"}}}
	s.lapse("p", record.Alive, 0, length)
}

func (s *story) lapse(proxy, check string, from, to time.Duration) {
	s.Lapses = append(s.Lapses, record.Lapse{Proxy: proxy, Check: check, From: from, To: to})
}

func value(by int, n int64) string { return string(record.Value{By: by, N: n}.JSON()) }

func seen(version int, value string) string {
	return fmt.Sprintf(`{"version":%d,"value":%s}`, version, value)
}

func called(saw, versions string) string {
	return `{"result":{"code":2,"saw":{` + saw + `}},"versions":{` + versions + `}}`
}

const absent = `{"version":0,"value":null}`

// honest is a record that keeps every promise, and uses every check.
func honest() *story {
	s := &story{named: map[string]*record.Op{}}
	s.add("deploy 1", record.Deploy, "m", `{}`, 200, `{}`).Code = 1
	s.add("deploy 2", record.Deploy, "m", `{}`, 200, `{}`).Code = 2
	s.registers()
	s.slots()
	s.bank()
	s.shop()
	return s
}

func (s *story) registers() {
	first := seen(1, value(0, 5))
	s.add("load", record.Txn, "", `{"put":{"a":`+value(0, 5)+`,"b":`+value(0, 5)+`}}`, 200, `{"versions":{"a":1,"b":1}}`)
	a := s.add("a over b", record.Call, "m.overtake", `{"write":["a"],"read":["b"],"args":{"op":4,"roles":["a","b"]}}`,
		200, called(`"a":`+first+`,"b":`+first, `"a":2,"b":1`))
	a.Attempts = append(a.Attempts, record.Attempt{Sent: 900, Done: 901, Status: 200, Outcome: record.OK, Body: a.Attempts[0].Body})
	s.add("b over a", record.Call, "m.overtake", `{"write":["b"],"read":["a"],"args":{"op":5,"roles":["b","a"]}}`,
		200, called(`"a":`+seen(2, value(4, 6))+`,"b":`+first, `"a":2,"b":2`))
	s.get("read a", "a", 2, value(4, 6))
	s.add("refused", record.Put, "a", `{"put":{"a":`+value(7, 0)+`}}`, 503, `{}`)
	s.add("too poor", record.Call, "m.transfer", `{"write":["a","b"],"args":{"op":8,"roles":["a","b"],"amount":7}}`,
		409, `{"versions":{"a":2,"b":2}}`)
	s.add("given up", record.Call, "m.overtake", `{"write":["a","w"],"read":["b"],"args":{"op":9,"roles":["a","b"],"witness":"w"}}`, 504, `{}`)
	s.add("set b", record.Put, "b", `{"if":{"b":2},"put":{"b":`+value(10, 1)+`}}`, 200, `{"version":3}`)
	s.add("failed if", record.Put, "b", `{"if":{"b":2},"put":{"b":`+value(11, 1)+`}}`, 412, `{"versions":{"b":3}}`)
	s.get("last a", "a", 3, value(9, 7)).Closing = true
	s.get("last b", "b", 3, value(10, 1)).Closing = true
	s.get("witness", "w", 1, `{"code":2,"saw":{"a":`+seen(2, value(4, 6))+`,"b":`+seen(3, value(10, 1))+`,"w":`+absent+`}}`).Closing = true
}

func (s *story) slots() {
	s.add("create", record.Put, "l/s", `{"put":{"l/s":1}}`, 200, `{"version":4}`)
	s.add("absent", record.Get, "l/t", `{"get":["l/t"]}`, 404, `{}`)
	s.add("full list", record.List, "l/", `{}`, 200, `{"keys":["l/s"]}`)
	s.add("delete", record.Delete, "l/s", `{"delete":["l/s"]}`, 200, `{"version":0}`)
	s.add("read deleted", record.Get, "l/s", `{"get":["l/s"]}`, 404, `{}`)
	s.add("empty list", record.List, "l/", `{}`, 200, `{"keys":[]}`)
	s.add("create again", record.Put, "l/s", `{"put":{"l/s":2}}`, 200, `{"version":9}`)
	s.get("read created", "l/s", 9, "2")
}

func (s *story) bank() {
	each := func(rest string) string {
		return `"0"` + strings.Join([]string{"", `,"1"`, `,"2"`, `,"3"`, `,"4"`, `,"5"`, `,"6"`, `,"7"`, ""}, rest)
	}
	s.add("open bank", record.Txn, "", `{"put":{`+each(":"+value(0, 100))+`}}`, 200, `{"versions":{`+each(":1")+`}}`)
	s.add("read bank", record.Txn, "", `{"get":[`+each("")+`]}`, 200, `{"objects":{`+each(":"+seen(1, value(0, 100)))+`},"versions":{`+each(":1")+`}}`)
}

func (s *story) shop() {
	s.add("stock", record.Put, "k", `{"put":{"k":{"kind":"block","seats":2,"free":2}}}`, 200, `{"version":1}`)
	for seat := 1; seat <= 2; seat++ {
		s.add(fmt.Sprint("buy ", seat), record.Call, "shop.checkout", `{"write":["k"]}`, 200,
			fmt.Sprintf(`{"result":{"total":9,"lines":[{"block":"k","seats":[%d]}]},"versions":{"k":%d}}`, seat, seat+1))
	}
	s.add("sold out", record.Call, "shop.checkout", `{"write":["k"]}`, 409, `{"versions":{"k":3}}`)
	s.get("last k", "k", 3, `{"kind":"block","seats":2,"free":0,"sold":2}`).Closing = true
}

func TestHonestRecordsPass(t *testing.T) {
	for name, change := range map[string]func(*story){
		"as it is": func(*story) {},
		"an old version read during the write": func(s *story) {
			s.edit("read a", seen(2, value(4, 6)), seen(1, value(0, 5)))
			s.overlap("a over b", "read a")
		},
		"a key listed during its deletion": func(s *story) {
			s.edit("empty list", "[]", `["l/s"]`)
			s.overlap("delete", "empty list")
		},
		"a receipt that has expired": func(s *story) { s.forget(5 * time.Minute) },
		"a receipt that expired with all clocks ahead": func(s *story) {
			s.forget(time.Minute)
			s.Faults = []record.Fault{{Name: record.AllClocks, From: time.Second, To: 2 * time.Second}}
		},
		"a receipt that expired a little early with some clocks wrong": func(s *story) {
			s.forget(270 * time.Second)
			s.Faults = []record.Fault{{Name: "clocks", From: time.Second, To: 2 * time.Second}}
		},
		"old code at a proxy that was cut off":       func(s *story) { s.oldCode("q") },
		"old code after a deploy that was cut off":   func(s *story) { s.oldCode("p") },
		"old code at a proxy that was not yet ready": func(s *story) { s.oldCode(); s.lapse("q", record.Ready, 0, 21) },
		"a paused proxy answers late":                func(s *story) { s.keepWaiting(); s.pause(time.Second) },
		"an answer is late while all proxies are silent": func(s *story) {
			s.keepWaiting()
			s.named["a over b"].Attempts[1].Proxy = "q"
			s.lapse("p", record.Alive, 0, time.Second)
			s.lapse("q", record.Alive, 0, time.Second)
		},
	} {
		s := honest()
		change(s)
		if verdict := Record(&s.Record); !verdict.OK() {
			t.Errorf("%s:\n%v", name, verdict)
		}
	}
}

var doctored = []struct {
	name   string
	breaks Promise
	doctor func(*story)
}{
	{"an acknowledged write is lost", Saved, func(s *story) { s.edit("last b", seen(3, value(10, 1)), seen(2, value(5, 7))) }},
	{"a stale read", Fresh, func(s *story) { s.edit("read a", seen(2, value(4, 6)), seen(1, value(0, 5))) }},
	{"an object reads as absent", Fresh, func(s *story) { s.edit("read a", seen(2, value(4, 6)), absent) }},
	{"a read from the future", OneOrder, func(s *story) { s.edit("read a", seen(2, value(4, 6)), seen(3, value(9, 7))) }},
	{"write skew", OneOrder, func(s *story) {
		s.edit("b over a", seen(2, value(4, 6)), seen(1, value(0, 5)), `"a":2`, `"a":1`)
		s.overlap("a over b", "b over a")
	}},
	{"reads go back in time during a write", OneOrder, func(s *story) {
		s.attempt("a over b").Done = 65
		s.edit("read a", seen(2, value(4, 6)), seen(1, value(0, 5)))
	}},
	{"two writes make one version", Once, func(s *story) {
		s.add("fork", record.Put, "b", `{"put":{"b":1}}`, 200, `{"version":3}`)
	}},
	{"a write is applied twice", Once, func(s *story) { s.edit("last b", `"version":3`, `"version":4`) }},
	{"a version is skipped", Once, func(s *story) { s.add("skip", record.Put, "b", `{"put":{"b":1}}`, 200, `{"version":5}`) }},
	{"a repeat gets another answer", Once, func(s *story) { s.named["a over b"].Attempts[1].Body = []byte(`{}`) }},
	{"a value is corrupted", Once, func(s *story) { s.edit("read a", `"n":6`, `"n":60`) }},
	{"a txn reads what nobody wrote", Once, func(s *story) {
		s.add("edit", record.Txn, "", `{"get":["l/s"],"put":{"l/s":3}}`, 200, `{"objects":{"l/s":`+seen(9, "22")+`},"versions":{"l/s":10}}`)
	}},
	{"half of a call is applied", Once, func(s *story) { s.attempt("witness").Body = []byte(absent) }},
	{"a refused write is seen", NoEffect, func(s *story) { s.get("ghost", "a", 4, value(7, 0)) }},
	{"a rejected write is seen", NoEffect, func(s *story) { s.get("ghost", "b", 4, value(11, 1)) }},
	{"a refused call leaves its witness", NoEffect, func(s *story) {
		s.attempt("given up").Outcome, s.attempt("given up").Status = record.Refused, 503
	}},
	{"a refused attempt ran, and its retry hides that", OneOrder, func(s *story) {
		s.named["a over b"].Attempts[0].Outcome, s.named["a over b"].Attempts[0].Status = record.Refused, 503
	}},
	{"a write never gets an answer", OnlyTime, func(s *story) { s.add("lost", record.Put, "z", `{"put":{"z":1}}`, 504, `{}`) }},
	{"a fresh ID is too old", OnlyTime, func(s *story) {
		s.add("expired", record.Put, "z", `{"put":{"z":1}}`, 504, `{}`).Attempts[0].Status = 410
	}},
	{"a receipt is lost after the first answer", Once, func(s *story) { s.forget(time.Minute) }},
	{"a receipt is lost before the clocks jump", Once, func(s *story) {
		s.forget(time.Minute)
		s.Faults = []record.Fault{{Name: record.AllClocks, From: 2 * time.Minute, To: 3 * time.Minute}}
	}},
	{"a proxy crashes", OnlyTime, func(s *story) { s.Troubles = []string{"a crash"} }},
	{"a procedure is rejected without reason", Meaning, func(s *story) { s.named["too poor"].Request.Args.Amount = 6 }},
	{"a true condition fails", Meaning, func(s *story) { s.named["failed if"].Request.If["b"] = 3 }},
	{"a false condition holds", Fresh, func(s *story) { s.named["set b"].Request.If["b"] = 1 }},
	{"sold out too early", Meaning, func(s *story) { s.edit("sold out", "3", "2") }},
	{"a deleted object returns", OneOrder, func(s *story) { s.attempt("read deleted").Body = []byte(seen(4, "1")) }},
	{"a created object is absent", OneOrder, func(s *story) { s.attempt("read created").Body = []byte(absent) }},
	{"versions start again", OneOrder, func(s *story) { s.edit("create again", "9", "1"); s.edit("read created", "9", "1") }},
	{"a listing misses a key", Listings, func(s *story) { s.edit("full list", `"l/s"`, "") }},
	{"a listing has a deleted key", Listings, func(s *story) { s.edit("empty list", "[]", `["l/s"]`) }},
	{"a listing has a key that never was", Listings, func(s *story) { s.edit("full list", `"l/s"`, `"l/s","l/t"`) }},
	{"a listing repeats a key", Listings, func(s *story) { s.edit("full list", `"l/s"`, `"l/s","l/s"`) }},
	{"old code runs after a deploy", Deploys, func(s *story) { s.edit("b over a", `"code":2`, `"code":1`) }},
	{"old code runs while another proxy is cut off", Deploys, func(s *story) { s.oldCode("r") }},
	{"old code runs while another proxy is dead", Deploys, func(s *story) { s.oldCode(); s.lapse("r", record.Alive, 0, 30) }},
	{"old code runs at a proxy that failed only later", Deploys, func(s *story) { s.oldCode(); s.lapse("q", record.Alive, 30, 40) }},
	{"old code runs at a slow proxy, outside faults", Deploys, func(s *story) { s.oldCode(); s.Faults = nil; s.lapse("q", record.Alive, 0, 30) }},
	{"an answer outlasts its timeout", Timeouts, (*story).keepWaiting},
	{"a short pause does not explain a long wait", Timeouts, func(s *story) { s.keepWaiting(); s.pause(time.Second / 5) }},
	{"a proxy falls silent by itself", Timeouts, func(s *story) { s.keepWaiting(); s.lapse("p", record.Alive, 0, time.Second) }},
	{"an unready proxy outlasts a timeout", Timeouts, func(s *story) { s.keepWaiting(); s.lapse("p", record.Ready, 0, time.Second) }},
	{"a timeout is outlasted while another proxy is dead", Timeouts, func(s *story) { s.keepWaiting(); s.lapse("q", record.Alive, 0, time.Second) }},
	{"a receipt is lost in its fifth minute", Once, func(s *story) { s.forget(270 * time.Second) }},
	{"a seat is sold twice", Books, func(s *story) { s.edit("buy 2", "[2]", "[1]") }},
	{"a sale is missing from the totals", Books, func(s *story) { s.edit("last k", `"sold":2`, `"sold":1`) }},
	{"money appears", Books, func(s *story) { s.edit("read bank", `"n":100`, `"n":101`) }},
	{"a refusal has no Retry-After", Protocol, func(s *story) { s.attempt("refused").RetryAfter = false }},
	{"a status has the wrong outcome", Protocol, func(s *story) { s.attempt("refused").Status = 504 }},
}

func TestDoctoredRecordsAreCaught(t *testing.T) {
	for _, d := range doctored {
		t.Run(d.name, func(t *testing.T) {
			s := honest()
			d.doctor(s)
			if verdict := Record(&s.Record); len(verdict.Violations[d.breaks]) == 0 {
				t.Errorf("%q is not reported as broken:\n%v", d.breaks, verdict)
			}
		})
	}
}
