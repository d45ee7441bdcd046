package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/loopback"
)

// background runs a command until the test ends, with its output in a file.
func background(t *testing.T, log string, env []string, argv ...string) *exec.Cmd {
	t.Helper()
	output, err := os.Create(log)
	check(t, err)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = output, output, append(os.Environ(), env...)
	cmd.SysProcAttr = dev.Tether()
	check(t, errors.Join(cmd.Start(), output.Close()))
	t.Cleanup(func() { interrupt(cmd) })
	return cmd
}

func interrupt(cmd *exec.Cmd) {
	_ = cmd.Process.Signal(os.Interrupt)
	_ = cmd.Wait()
}

func fails(t *testing.T, saying string, args ...string) {
	t.Helper()
	output, err := exec.CommandContext(within(t), binary, args...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), saying) {
		t.Errorf("fletch %s should fail and say %q, and gave %v:\n%s", args[0], saying, err, output)
	}
}

var curlLine = regexp.MustCompile(`(?m)^\s*curl -H 'Authorization: Bearer (\S+)' (\S+) -d '(.*)'$`)

func TestDevPrintsALineThatBuysATicketAndResumes(t *testing.T) {
	t.Parallel()
	dir := folder(t)
	var ports loopback.Ports
	port, err := ports.Take()
	check(t, err)
	ports.Release()
	for run := 1; run <= 2; run++ {
		log := filepath.Join(dir, "dev.log")
		devCluster := background(t, log, nil, binary, "dev", "--regions", "3", "--proxies", "2", "--demo", "--dir", dir, "--port", fmt.Sprint(port))
		var line []string
		eventually(t, func() error {
			printed, _ := os.ReadFile(log)
			line = curlLine.FindStringSubmatch(string(printed))
			if line == nil {
				return fmt.Errorf("fletch dev has printed only:\n%s", printed)
			}
			return nil
		})
		if seat := buy(t, line[1], line[2], line[3]); seat != run {
			t.Errorf("run %d sold seat %d", run, seat)
		}

		var manifest dev.Manifest
		text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		check(t, errors.Join(err, json.Unmarshal(text, &manifest)))
		if len(manifest.Proxies) != 6 || manifest.Token != line[1] {
			t.Fatalf("cluster.json is:\n%s", text)
		}
		restarted := manifest.Proxies[1] // by hand, so that fletch dev is not its parent
		check(t, syscall.Kill(restarted.PID, syscall.SIGKILL))
		eventually(t, func() error {
			if syscall.Kill(restarted.PID, 0) == nil {
				return errors.New("it has not died")
			}
			return nil
		})
		background(t, filepath.Join(dir, "restarted.log"), nil, restarted.Argv...)
		eventually(t, func() error {
			_, err := connect(t, client.Config{URLs: []string{restarted.URL}, Token: manifest.Token}).Status(within(t))
			return err
		})
		interrupt(devCluster)
		for _, p := range manifest.Proxies {
			if syscall.Kill(p.PID, 0) == nil {
				t.Errorf("%s outlived Ctrl-C", p.Name)
			}
		}
	}
	fails(t, "another", "dev", "--regions", "4", "--dir", dir)
}

// buy sends what the curl line would, and returns the seat.
func buy(t *testing.T, token, url, body string) int {
	request, err := http.NewRequestWithContext(within(t), http.MethodPost, url, strings.NewReader(body))
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer func() { _ = response.Body.Close() }()
	var answer struct {
		Result shop.Order
		Detail string
	}
	check(t, json.NewDecoder(response.Body).Decode(&answer))
	if response.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s", response.Status, answer.Detail)
	}
	return answer.Result.Lines[0].Seats[0]
}

func TestAClusterIsSetUpByHandAndServesOnlyTLS(t *testing.T) {
	t.Parallel()
	dir := folder(t)
	var ports loopback.Ports
	t.Cleanup(ports.Release)
	addr := func() string {
		port, err := ports.Take()
		check(t, err)
		return fmt.Sprint("127.0.0.1:", port)
	}
	in := func(name string) string { return filepath.Join(dir, name) }

	listen, seed := addr(), addr()
	initArgs := []string{"init", "--json", "--data", in("a"), "--name", "a", "--region", "north", "--listen", listen, "--peer-listen", seed}
	printed, err := exec.Command(binary, initArgs...).Output()
	var created map[string]string
	check(t, errors.Join(err, json.Unmarshal(printed, &created)))
	fails(t, "already belongs to a cluster", initArgs...)
	fails(t, "belongs to no cluster", "serve", "--data", in("x"), "--name", "x", "--region", "south")
	fails(t, "joined with --name a", "serve", "--data", in("a"), "--name", "b")
	background(t, in("a.log"), nil, binary, "serve", "--data", in("a"), "--listen", listen, "--peer-listen", seed)
	check(t, exec.Command(binary, "confirm-disk", created["name"], "--data", in("a")).Run())

	background(t, in("b.log"), []string{"FLETCH_JOIN_TOKEN=" + created["join_token"], "FLETCH_REGION=south"},
		binary, "serve", "--data", in("b"), "--name", "b", "--listen", addr(), "--peer-listen", addr(), "--join", addr()+","+seed)
	admin := connect(t, client.Config{URLs: []string{created["url"]}, Token: created["admin_token"], TLS: trusting(t, created["ca_file"]), Timeout: longestWait})
	token, err := admin.CreateJoinToken(within(t), longestWait)
	check(t, err)
	last := addr()
	check(t, os.WriteFile(in("c.toml"), fmt.Appendf(nil,
		"name = 'c'\nregion = 'east'\ndata = %q\nlisten = %q\npeer-listen = %q\njoin = [%q]\njoin-token = %q\n",
		in("c"), last, addr(), seed, token.Secret), 0o600))
	background(t, in("c.log"), nil, binary, "serve", "--config", in("c.toml"))

	_, err = admin.Put(within(t), "k@south", "safe")
	check(t, err)
	expect(t, connect(t, client.Config{URLs: []string{"https://" + last}, Token: created["admin_token"], TLS: trusting(t, created["ca_file"])}), "k@south", `"safe"`)

	for _, wrong := range []string{created["join_token"] + "x", created["admin_token"]} {
		fails(t, "token", "serve", "--data", in("x"), "--name", "x", "--region", "south", "--listen", addr(), "--peer-listen", addr(), "--join", seed, "--join-token", wrong)
	}
	if response, err := http.Get("http://" + listen + "/healthz"); err == nil {
		_ = response.Body.Close()
		if response.StatusCode == http.StatusOK {
			t.Error("the proxy answers without TLS")
		}
	}
	refusesSwitches(t, created["url"], created["admin_token"], trusting(t, created["ca_file"]))
	for _, name := range []string{"a.log", "b.log", "c.log"} {
		if log, _ := os.ReadFile(in(name)); regexp.MustCompile(`fletch(join)?_\w{20}`).Match(log) {
			t.Errorf("%s shows a token", name)
		}
	}
}

func refusesSwitches(t *testing.T, url, token string, config *tls.Config) {
	request, err := http.NewRequestWithContext(within(t), http.MethodPut, url+"/v1/emulation", strings.NewReader(`{"slow_ms": 1}`))
	check(t, err)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{TLSClientConfig: config}).RoundTrip(request)
	check(t, err)
	check(t, response.Body.Close())
	if response.StatusCode != http.StatusNotFound {
		t.Errorf("a proxy in production answered a fault switch with %s", response.Status)
	}
}

func trusting(t *testing.T, path string) *tls.Config {
	certificate, err := os.ReadFile(path)
	check(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return &tls.Config{RootCAs: roots}
}
