package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

// say answers with a body, in which HOST stands for the address that was dialled.
func say(status int, body string, headers ...string) step {
	return func(w http.ResponseWriter, r *http.Request) {
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		w.WriteHeader(status)
		_, _ = io.WriteString(w, strings.ReplaceAll(body, "HOST", r.Host))
	}
}

func TestARefusalIsBelievedOnlyIfItIsTrueOfEveryCopy(t *testing.T) {
	for _, c := range []struct {
		status  int
		sureFor string
		want    client.Outcome
	}{
		{403, "HOST", client.Refused}, {403, "*", client.Refused}, {403, "osaka-2:7100", client.Unknown}, {400, "osaka-2:7100", client.Unknown},
		// As the first release answers.
		{400, "", client.Refused}, {413, "", client.Refused}, {422, "", client.Refused},
		{401, "", client.Unknown}, {403, "", client.Unknown}, {404, "", client.Unknown},
	} {
		f := newFleet(t, time.Hour, []step{say(c.status, fmt.Sprintf(`{"outcome":"refused","code":"no","sure_for":%q}`, c.sureFor))})
		if _, err := f.Put(t.Context(), "k", 1); client.OutcomeOf(err) != c.want {
			t.Errorf("%+v: got %v", c, err)
		}
		if _, err := f.Get(t.Context(), "k"); client.OutcomeOf(err) != client.Refused {
			t.Errorf("%+v: a read got %v", c, err)
		}
	}
}

func TestARefusalIsBelievedOnlyIfItsProxyRemembersTheWholeAttempt(t *testing.T) {
	attempts := map[string]bool{}
	for within, want := range map[int]client.Outcome{0: client.Unknown, 3_600_000: client.Refused} {
		heard := make(chan string, 1)
		f := newFleet(t, time.Hour, []step{func(w http.ResponseWriter, r *http.Request) {
			word, _ := strings.CutPrefix(r.Header.Get("Fletch-Attempt"), r.Host)
			heard <- word
			say(403, fmt.Sprintf(`{"outcome":"refused","code":"no","sure_for":"HOST","sure_within_ms":%d}`, within))(w, r)
		}})
		if _, err := f.Put(t.Context(), "k", 1); client.OutcomeOf(err) != want {
			t.Errorf("within %d ms: got %v", within, err)
		}
		word := <-heard
		if !strings.HasPrefix(word, " ") || attempts[word] {
			t.Errorf("the attempt is named %q", word)
		}
		attempts[word] = true
	}
}

func TestARestartedProxyIsAskedAgainAtOnceByItsRunsName(t *testing.T) {
	for _, outcome := range []client.Outcome{client.Refused, client.Unknown} {
		ask := say(503, fmt.Sprintf(`{"outcome":%q,"code":"unavailable","sure_for":"HOST","run":"R2"}`, outcome))
		named := func(w http.ResponseWriter, r *http.Request) {
			if attempt := r.Header.Get("Fletch-Attempt"); !strings.HasSuffix(attempt, " R2") {
				t.Errorf("the attempt is %q", attempt)
			}
			forbid(w, r)
		}
		f := newFleet(t, time.Hour, []step{ask, named, named}, []step{succeed})
		for _, want := range []client.Outcome{outcome, client.Refused} {
			if _, err := f.Put(t.Context(), "k", 1); client.OutcomeOf(err) != want {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	}
}

func TestATokenIsRenewedAfterARefusalInDoubtWhichStaysInDoubt(t *testing.T) {
	inDoubt := say(401, `{"outcome":"unknown","code":"unauthorized"}`)
	for want, second := range map[client.Outcome]step{"": succeed, client.Unknown: forbid} {
		c, err := client.NewInformed(client.Config{
			URLs: newFleet(t, time.Hour, []step{inDoubt, second}).urls, Token: "old",
			TokenSource: func(context.Context) (string, error) { return "new", nil },
		})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", 1); client.OutcomeOf(err) != want {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnAnswerAboutSomethingElseIsAnError(t *testing.T) {
	for _, body := range []string{`{"key":"other","module":"other","version":7,"keys":["other"]}`, `{"status":"maintenance"}`} {
		f := newFleet(t, time.Hour, []step{say(200, body)})
		_, put := f.Put(t.Context(), "k", 1)
		_, call := f.Call(t.Context(), "m.f", client.Call{Write: []string{"k"}})
		for _, err := range []error{put, call, f.Delete(t.Context(), "k")} {
			if client.OutcomeOf(err) != client.Unknown {
				t.Errorf("%s: a write got %v", body, err)
			}
		}
		if o, err := f.Get(t.Context(), "k"); err == nil {
			t.Errorf("%s: a read got %v", body, o)
		}
	}
	f := newFleet(t, time.Hour, []step{say(200, `{"module":"other","version":7,"keys":["other"]}`)})
	_, deploy := f.Deploy(t.Context(), "m", "")
	_, list := f.List(t.Context(), "k", "", 0)
	if deploy == nil || list == nil {
		t.Errorf("a deploy got %v, and a listing %v", deploy, list)
	}
}

func TestANameThatCouldBeCleanedIsNotSent(t *testing.T) {
	f := newFleet(t, time.Hour, []step{succeed})
	for _, name := range []string{"", ".", "..", "../tokens/admin", `a\b`, "a%2Fb", "a;b", "a?b", "a#b", "a ", "a\n"} {
		_, call := f.Call(t.Context(), name, client.Call{Write: []string{"k"}})
		_, remove := f.RemoveModule(t.Context(), name)
		for _, err := range []error{call, remove, f.RevokeToken(t.Context(), name), f.RemoveEndpoint(t.Context(), name)} {
			if client.OutcomeOf(err) != client.Refused {
				t.Errorf("%q: got %v", name, err)
			}
		}
	}
	if requests, _ := f.seen(); len(requests) > 0 {
		t.Errorf("%d requests were sent", len(requests))
	}
}

func TestAttemptsAreDatedFromTheLastOperationThatSucceeded(t *testing.T) {
	told := time.Now().UnixMilli() + 5000
	var sent []string
	noting := func(next step) step {
		return func(w http.ResponseWriter, r *http.Request) {
			sent = append(sent, r.Header.Get("Fletch-Sent"))
			next(w, r)
		}
	}
	slow := func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(100 * time.Millisecond)
		say(200, `{"version":7}`, "Fletch-Time", fmt.Sprint(told))(w, r)
	}
	old := []string{"Fletch-Time", fmt.Sprint(told - 5000)}
	f := newFleet(t, time.Hour, []step{noting(slow), noting(say(200, `{}`, old...)), noting(say(503, `{}`, old...)), noting(succeed)})
	_, first := f.Get(t.Context(), "k")
	_, second := f.Caller(t.Context())
	_, third := f.Put(t.Context(), "k", 1)
	if err := errors.Join(first, second, third); err != nil || len(sent) != 4 || sent[0] != "" {
		t.Fatalf("sent %q: %v", sent, err)
	}
	last := told + 99
	for _, text := range sent[1:] {
		date, _ := strconv.ParseInt(text, 10, 64)
		if date < last {
			t.Errorf("told %d by an answer that took 100 ms, it sent %q", told, sent)
		}
		last = date
	}
	if sent[3] == sent[2] {
		t.Error("a retry has the date of the attempt before")
	}
}

func TestOnlyAnOperationsSuccessGivesAClientADate(t *testing.T) {
	undated := func(status int) step {
		return func(w http.ResponseWriter, r *http.Request) {
			if sent := r.Header.Get("Fletch-Sent"); sent != "" {
				t.Errorf("it sent %s", sent)
			}
			say(status, `{"version":7}`, "Fletch-Time", fmt.Sprint(time.Now().UnixMilli()))(w, r)
		}
	}
	f := newFleet(t, time.Hour, []step{undated(200), undated(503), undated(200)})
	_, first := f.Caller(t.Context())
	_, second := f.Put(t.Context(), "k", 1)
	if err := errors.Join(first, second); err != nil {
		t.Fatal(err)
	}
}

func TestASuccessThroughAThawedProxyDoesNotSetTheDateBack(t *testing.T) {
	told := time.Now().UnixMilli()
	var date int64
	behind := func(w http.ResponseWriter, r *http.Request) {
		date, _ = strconv.ParseInt(r.Header.Get("Fletch-Sent"), 10, 64)
		say(200, `{"version":7}`, "Fletch-Time", fmt.Sprint(told-5000))(w, r)
	}
	f := newFleet(t, time.Hour, []step{say(200, `{"version":7}`, "Fletch-Time", fmt.Sprint(told)), behind})
	for range 4 {
		if _, err := f.Get(t.Context(), "k"); err != nil {
			t.Fatal(err)
		}
	}
	if date < told {
		t.Errorf("told %d, and then an older time, it sent %d", told, date)
	}
}
