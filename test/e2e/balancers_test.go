package e2e

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/loopback"
)

// These tests run Debian's nginx and haproxy. In a configuration, ADDRESS stands for where it listens.

func startNginx(t *testing.T, http string) (address string) {
	var temps strings.Builder
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		fmt.Fprintf(&temps, "%s_temp_path %s;\n", kind, t.TempDir())
	}
	config := fmt.Sprintf("daemon off; master_process off; pid %s/pid; events {}\nhttp { access_log off;\n%s%s\n}", t.TempDir(), &temps, http)
	return startBalancer(t, config, "nginx", "-e", "stderr", "-c")
}

func startHAProxy(t *testing.T, config string) (address string) {
	return startBalancer(t, config, "haproxy", "-db", "-n", "200", "-f")
}

func startBalancer(t *testing.T, config string, argv ...string) (address string) {
	t.Helper()
	if _, err := exec.LookPath(argv[0]); err != nil {
		t.Fatalf("%v: .ci/install has the package", err)
	}
	address = loopback.ForTest(t)
	log := filepath.Join(t.TempDir(), "log")
	background(t, log, nil, append(argv, writeFile(t, "config", strings.ReplaceAll(config, "ADDRESS", address)+"\n"))...)
	eventually(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			said, _ := os.ReadFile(log)
			return fmt.Errorf("%w\n%s", err, said)
		}
		return conn.Close()
	})
	return address
}

func hostOf(url string) string { return url[strings.Index(url, "//")+2:] }

// resenders send a write to the second address if the first breaks its connection.
var resenders = map[string]func(t *testing.T, first, second string) string{
	"nginx with its defaults": func(t *testing.T, first, second string) string {
		return startNginx(t, fmt.Sprintf(`upstream proxies { server %s max_fails=0; server %s backup; }
			server { listen ADDRESS; location / { proxy_pass http://proxies; } }`, first, second))
	},
	"nginx told to resend everything": func(t *testing.T, first, second string) string {
		return startNginx(t, fmt.Sprintf(`upstream proxies { server %s max_fails=0; server %s backup; keepalive 4; }
			server { listen ADDRESS; location / { proxy_pass http://proxies; proxy_next_upstream error non_idempotent;
				proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header Host $http_host; } }`, first, second))
	},
	// The proxy cannot tell this from a client, so only the client can see through it.
	"nginx that passes for a client": func(t *testing.T, first, second string) string {
		return startNginx(t, fmt.Sprintf(`upstream proxies { server %s max_fails=0; server %[2]s backup; }
			server { listen ADDRESS; location / { proxy_pass http://proxies; proxy_next_upstream error non_idempotent;
				proxy_http_version 1.1; proxy_set_header Host %[2]s; } }`, first, second))
	},
	"HAProxy told to resend everything": func(t *testing.T, first, second string) string {
		return startHAProxy(t, fmt.Sprintf(`listen proxies
			mode http
			timeout connect 9s
			timeout client 90s
			timeout server 90s
			bind ADDRESS
			balance first
			retry-on empty-response
			retries 1
			option redispatch 1
			server first %s maxconn 100
			server second %s maxconn 100`, first, second))
	},
}

const pythonPut = `
import sys, fletch
try:
    fletch.Client([sys.argv[1]], sys.argv[2], timeout=1).put(sys.argv[3], 1)
except fletch.FletchError as error:
    print(error.outcome, error.status)
`

func python(t *testing.T, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(within(t), "python3", append([]string{"-B", "-c", program}, args...)...)
	cmd.Env = append(os.Environ(), "PYTHONPATH=../../clients/python")
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return strings.TrimSpace(string(output))
}

// The first copy of each write runs at one proxy, whose answer is lost. The second is refused by another: for
// being cut off, or for a token that was revoked between the two.
func TestAWriteThatABalancerSendsTwiceIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 2)
	admin, cutOff := c.at("seoul-1"), c.Process("osaka-2")
	check(t, c.Isolate(within(t), cutOff))
	eventually(t, func() error {
		if got := send(t, c.Token, "DELETE", cutOff.URL+"/v1/objects/none", "", "Fletch-Timeout", "1s"); got.status != 503 || got.Outcome != "refused" {
			return fmt.Errorf("a write straight to the proxy that is cut off gets %s", got.body)
		}
		_, err := admin.Put(within(t), "warm@seoul", 1)
		return err
	})
	var written atomic.Int32
	fresh := func() string { return fmt.Sprintf("k%d@seoul", written.Add(1)) }
	for name, resender := range resenders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lossy := startRelay(t, c.Process("seoul-2").URL, func() bool { return true }, func(relayed) bool { return false })
			url := "http://" + resender(t, hostOf(lossy.URL), hostOf(cutOff.URL))
			behind := connect(t, client.Config{URLs: []string{url}, Token: c.Token, Timeout: time.Second})
			// Each write is repeated, with a new key, until it has taken effect and met the refusal: a busy machine may end one sooner.
			inDoubt := func(who string, status int, write func(key string) string) {
				eventually(t, func() error {
					key := fresh()
					got := write(key)
					if stored, err := admin.Get(within(t), key); err != nil || !stored.Exists() {
						return fmt.Errorf("%s wrote nothing, and got %s", who, got)
					}
					if !strings.HasPrefix(got, "unknown") {
						t.Errorf("%s is told %s of a write that took effect", who, got)
					} else if got != fmt.Sprint("unknown ", status) {
						return fmt.Errorf("%s got %s", who, got)
					}
					return nil
				})
			}
			told := func(err error) string {
				if e, ok := errors.AsType[*client.Error](err); ok {
					return fmt.Sprint(e.Outcome, " ", e.Status)
				}
				return fmt.Sprint(err)
			}
			inDoubt("Go", 503, func(key string) string {
				_, err := behind.Put(t.Context(), key, 1)
				return told(err)
			})
			postStatus := map[bool]int{true: 502, false: 503}[name == "nginx with its defaults"] // its own page
			inDoubt("Go's POST", postStatus, func(key string) string {
				_, err := behind.Txn(t.Context(), client.Txn{Put: map[string]any{key: 1}})
				return told(err)
			})
			inDoubt("Python", 503, func(key string) string { return python(t, pythonPut, url, c.Token, key) })
			terminal{t: t, env: []string{"FLETCH_URL=" + url, "FLETCH_TOKEN=" + c.Token}}.types("put "+fresh()+" 1 --timeout 1s", 3, "repeat the command with --id")
			inDoubt("curl with an ID", 503, func(key string) string {
				got := send(t, c.Token, "PUT", url+"/v1/objects/"+key, "1", "Idempotency-Key", client.NewID())
				return fmt.Sprint(got.Outcome, " ", got.status)
			})
			if name != "nginx that passes for a client" {
				inDoubt("curl", 503, func(key string) string {
					got := send(t, c.Token, "PUT", url+"/v1/objects/"+key, "1")
					return fmt.Sprint(got.Outcome, " ", got.status)
				})
			}

			token, err := admin.CreateToken(within(t), client.TokenSpec{Name: "t" + strings.TrimSuffix(fresh(), "@seoul"), Scopes: []string{"write"}})
			check(t, err)
			revoking := startRelay(t, c.Process("seoul-1").URL, func() bool { return true }, func(r relayed) bool {
				return r.status != http.StatusOK || admin.RevokeToken(t.Context(), token.Name) != nil
			})
			url = "http://" + resender(t, hostOf(revoking.URL), hostOf(c.Process("seoul-2").URL))
			key := fresh()
			_, err = connect(t, client.Config{URLs: []string{url}, Token: token.Secret, Timeout: longestWait}).Put(within(t), key, 1)
			expect(t, admin, key, "1")
			if got := told(err); got != "unknown 401" {
				t.Errorf("a write that took effect before its token was revoked is told %s", got)
			}
		})
	}
}

// hiddenServer stands at a proxy's own address, and adds no header. It tries each write at another proxy first, and loses that answer.
type hiddenServer struct{ first string }

func (h hiddenServer) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Method == http.MethodGet {
		return http.DefaultTransport.RoundTrip(req)
	}
	early := req.Clone(context.Background()) // or the client's trace would see it
	early.URL.Host, early.Host = h.first, h.first
	early.Body, _ = req.GetBody() // it is in memory
	if resp, err := http.DefaultTransport.RoundTrip(early); err == nil {
		_ = resp.Body.Close()
	}
	return http.DefaultTransport.RoundTrip(req)
}

func TestAWriteThatAHiddenServerSendsTwiceIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 2)
	good, cutOff, admin := c.Process("seoul-1"), c.Process("osaka-2"), c.at("seoul-1")
	check(t, c.Isolate(within(t), cutOff))
	sendTwice := func(key string, headers ...string) (outcome string) {
		eventually(t, func() error {
			first := send(t, c.Token, "PUT", good.URL+"/v1/objects/"+key, "1", append(headers, "Fletch-Timeout", "1s")...)
			second := send(t, c.Token, "PUT", cutOff.URL+"/v1/objects/"+key, "1", append(headers, "Fletch-Timeout", "1s")...)
			if outcome = second.Outcome; first.status != 200 || second.status != 503 {
				return fmt.Errorf("the copies get %s and %s", first.body, second.body)
			}
			return nil
		})
		return outcome
	}
	// This is the bound in docs/guarantees.md: each sending is an attempt of its own, and the answer speaks of the last.
	if got := sendTwice("plain@seoul"); got != "refused" {
		t.Errorf("over plain HTTP, a write without an ID is called %s", got)
	}
	if got := sendTwice("id@seoul", "Idempotency-Key", client.NewID()); got != "unknown" {
		t.Errorf("a write with an ID has run, and is called %s", got)
	}
	if got := sendTwice("via@seoul", "Via", "1.1 nginx"); got != "unknown" {
		t.Errorf("a write through a server that shows itself has run, and is called %s", got)
	}

	behind := connect(t, client.Config{URLs: []string{cutOff.URL}, Token: c.Token, Timeout: 2 * time.Second, Transport: hiddenServer{hostOf(good.URL)}})
	tries := 0
	eventually(t, func() error {
		tries++
		key := fmt.Sprint("client", tries, "@seoul")
		if _, err := behind.Put(t.Context(), key, 1, client.WithID(client.NewID())); client.OutcomeOf(err) != client.Refused {
			return fmt.Errorf("the client is told %w", err)
		}
		expect(t, admin, key, "")
		return nil
	})
}

// lateCopier is a hidden server that keeps a copy of the last write.
type lateCopier struct{ kept atomic.Pointer[http.Request] }

func (l *lateCopier) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Method != http.MethodGet {
		kept := req.Clone(context.Background())
		kept.Body, _ = req.GetBody() // it is in memory
		l.kept.Store(kept)
	}
	return http.DefaultTransport.RoundTrip(req)
}

func TestALateCopyOfARefusedWriteDoesNotRunAfterARestart(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	proxy, admin, copier := c.Process("osaka-1"), c.at("osaka-1"), new(lateCopier)
	behind := connect(t, client.Config{URLs: []string{proxy.URL}, Token: c.Token, Transport: copier})
	eventually(t, func() error {
		if _, err := behind.Call(within(t), "late.set", client.Call{Write: []string{"late"}}); client.OutcomeOf(err) != client.Refused {
			return fmt.Errorf("a call of no procedure ends with %w", err)
		}
		return nil
	})
	late := copier.kept.Load()
	_, err := admin.Deploy(within(t), "late", "def set(objects, args):\n    objects[0].value = 1\n")
	check(t, err)
	proxy.Kill()
	check(t, proxy.Start())
	_, err = behind.Call(within(t), "late.set", client.Call{Write: []string{"new"}})
	check(t, err)

	late.Header.Set("Fletch-Timeout", "10s")
	resp, err := http.DefaultTransport.RoundTrip(late)
	check(t, err)
	check(t, resp.Body.Close())
	expect(t, admin, "late", "")
}

const pythonKeys = `
import sys, fletch
client = fletch.Client([sys.argv[1]], sys.argv[2])
for key in sys.argv[3:]:
    client.put(key, key)
    assert client.get(key).value == key
    client.delete(key)
`

func TestAServerThatCleansPathsMakesNoOperationUseAnotherKey(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	proxy, straight := hostOf(c.Process("osaka-1").URL), c.at("osaka-1")
	nginx := "http://" + startNginx(t, fmt.Sprintf(`server { listen ADDRESS;
		location /fletch/ { proxy_pass http://%s/; } location / { proxy_pass http://%[1]s/; } }`, proxy))
	haproxy := "http://" + startHAProxy(t, `listen proxies
		mode http
		timeout connect 9s
		timeout client 90s
		timeout server 90s
		bind ADDRESS
		http-request set-uri %[url,lower]
		server only `+proxy)
	_, err := straight.Put(within(t), "config/x", "keep")
	check(t, err)

	keys := []string{"/config/x", "config//x", "config/./x", "a/../config/x", "config/x/", "config/x/.", "link/https://example.com/a", "..", "../tokens/admin"}
	for _, url := range []string{nginx, nginx + "/fletch"} {
		behind := connect(t, client.Config{URLs: []string{url}, Token: c.Token})
		for _, key := range keys {
			_, err := behind.Put(within(t), key, key)
			check(t, err)
			expect(t, straight, key, `"`+key+`"`)
			expect(t, behind, key, `"`+key+`"`)
			check(t, behind.Delete(within(t), key))
			expect(t, straight, key, "")
		}
		python(t, pythonKeys, append([]string{url, c.Token}, keys...)...)
		user := terminal{t: t, env: []string{"FLETCH_URL=" + url, "FLETCH_TOKEN=" + c.Token}}
		user.types("put /config/x 1", 0, "/config/x is at version")
		user.types("delete /config/x", 0, "/config/x is absent")
		user.types("procedures remove ../objects/config/x", 1, "has a name that")
	}
	_, err = connect(t, client.Config{URLs: []string{haproxy}, Token: c.Token}).Put(within(t), "Config/X", "other")
	if client.OutcomeOf(err) != client.Refused || !strings.Contains(err.Error(), "has changed") {
		t.Errorf("a write through a server that folds case ends with %v", err)
	}
	expect(t, straight, "config/x", `"keep"`)
}

// shipped reads a file of deploy/, and puts a test's addresses and files in the place of its examples.
func shipped(t *testing.T, name, first, second, ca string, site tls.Certificate) string {
	text, err := os.ReadFile("../../deploy/" + name)
	check(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(site.PrivateKey)
	check(t, err)
	both := writeFile(t, "site.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: site.Certificate[0]}))+
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	return strings.NewReplacer(
		"osaka-1.internal:7100", first, "osaka-2.internal:7100", second, "listen 443", "listen ADDRESS", "bind :443", "bind ADDRESS",
		"/etc/nginx/fletch/ca.pem", ca, "/etc/haproxy/fletch/ca.pem", ca,
		"/etc/nginx/fletch/site.pem", both, "/etc/nginx/fletch/site.key", both, "/etc/haproxy/fletch/site.pem", both,
	).Replace(string(text))
}

func TestTheShippedBalancersKeepRefusalsAndCarryManyWatches(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true, TLS: true, Args: []string{"--tls-name", "fletch.internal"}, FirstPort: firstTestPort()})
	first, second := c.Process("osaka-1"), c.Process("osaka-2")
	site := httptest.NewUnstartedServer(nil) // for its certificate, and a client that trusts it
	site.EnableHTTP2 = true
	site.StartTLS()
	t.Cleanup(site.Close)
	t.Run("trunks", func(t *testing.T) {
		config := shipped(t, "haproxy.cfg", hostOf(first.URL), hostOf(second.URL), filepath.Join(first.Data, "ca.pem"), site.TLS.Certificates[0])
		useTrunks(t, "https://"+startHAProxy(t, strings.Replace(config, "# use_backend", "use_backend", 1)), c.Token, site.Client())
	})
	for name, startIt := range shippedBalancers {
		t.Run(name, func(t *testing.T) {
			url := "https://" + startIt(t, shipped(t, name, hostOf(first.URL), hostOf(second.URL), filepath.Join(first.Data, "ca.pem"), site.TLS.Certificates[0]))
			transport := site.Client().Transport.(*http.Transport).Clone()
			transport.MaxConnsPerHost = 1
			behind := connect(t, client.Config{URLs: []string{url}, Token: c.Token, Transport: transport, Timeout: longestWait})

			var streams []*bufio.Scanner
			for range 20 {
				request, err := http.NewRequestWithContext(within(t), "GET", url+"/v1/watch?key="+name, nil)
				check(t, err)
				request.Header.Set("Authorization", "Bearer "+c.Token)
				request.Header.Set("X-Padding", strings.Repeat("x", 20_000))
				response, err := transport.RoundTrip(request)
				check(t, err)
				defer func() { _ = response.Body.Close() }()
				if response.StatusCode != http.StatusOK || response.ProtoMajor != 2 {
					t.Fatalf("a watch gets %s over %s", response.Status, response.Proto)
				}
				streams = append(streams, bufio.NewScanner(response.Body))
			}
			_, err := behind.Put(within(t), name, "news")
			check(t, err)
			for _, stream := range streams {
				for !strings.Contains(stream.Text(), "news") {
					if !stream.Scan() {
						t.Fatalf("a stream has ended without the news: %v", stream.Err())
					}
				}
			}
			_, err = behind.Put(within(t), "/large", strings.Repeat("x", 250_000))
			check(t, err)

			stranger := connect(t, client.Config{URLs: []string{url}, Token: "wrong", Transport: transport, Timeout: longestWait})
			if _, err := stranger.Put(within(t), "a", 1, client.WithID(client.NewID())); client.OutcomeOf(err) != client.Refused {
				t.Errorf("a wrong token ends with %v", err)
			}
		})
	}
}

// The header of the shipped files is a promise, also for a connection that has been used before.
// useTrunks has values of all sizes written and read at once, through a balancer that speaks HTTP/2 to the proxies.
func useTrunks(t *testing.T, url, token string, browser *http.Client) {
	request, err := http.NewRequestWithContext(within(t), "GET", url+"/v1/objects/a", strings.NewReader("a body"))
	check(t, err)
	response, err := browser.Do(request)
	check(t, err)
	if check(t, response.Body.Close()); response.StatusCode != http.StatusMisdirectedRequest {
		t.Fatalf("what only a trunk answers with 421 gets %s", response.Status)
	}
	behind := connect(t, client.Config{URLs: []string{url}, Token: token, Transport: browser.Transport, Timeout: longestWait})
	var writers sync.WaitGroup
	for size := 1; size < 250_000; size += 1 + size/2 {
		writers.Go(func() {
			key, want, got := fmt.Sprint("trunk/", size), strings.Repeat("x", size), ""
			_, err := behind.Put(within(t), key, want)
			stored, unread := behind.Get(within(t), key)
			if err := cmp.Or(err, unread, json.Unmarshal(stored.Value, &got)); err != nil || got != want {
				t.Errorf("of %d bytes, %d came back: %v", size, len(got), err)
			}
		})
	}
	writers.Wait()
}

func TestTheShippedBalancersSendNoRequestTwice(t *testing.T) {
	t.Parallel()
	for name, startIt := range shippedBalancers {
		var copies atomic.Int32
		breaking := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				copies.Add(1)
				panic(http.ErrAbortHandler)
			}
		}))
		t.Cleanup(breaking.Close)
		ca := writeFile(t, "ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: breaking.Certificate().Raw})))
		config := shipped(t, name, hostOf(breaking.URL), hostOf(breaking.URL), ca, breaking.TLS.Certificates[0])
		url := "https://" + startIt(t, strings.ReplaceAll(config, "fletch.internal", "example.com"))
		for _, method := range []string{"GET", "GET", "GET", "PUT"} {
			request, err := http.NewRequestWithContext(within(t), method, url+"/v1/objects/a", nil)
			check(t, err)
			if response, err := breaking.Client().Do(request); err == nil {
				check(t, response.Body.Close())
			}
		}
		if copies.Load() != 1 {
			t.Errorf("with %s a write arrived %d times", name, copies.Load())
		}
	}
}
