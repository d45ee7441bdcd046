package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/testprogram"
)

// longestWait bounds every wait. It is there to end a test that is stuck, and says
// nothing about how fast Fletch should be.
const longestWait = 90 * time.Second

// binary is the fletch program.
var binary string

// labBinary returns the fletch-lab program, which is beside binary.
func labBinary(t *testing.T) string {
	t.Helper()
	path, err := findLab()
	check(t, err)
	return path
}

var findLab = sync.OnceValues(func() (string, error) { return testprogram.Lab(filepath.Dir(binary)) })

// floodVariable has the victim's addresses, in a process that is to send the flood of a test.
const floodVariable = "FLETCH_FLOOD"

func TestMain(m *testing.M) {
	if os.Getenv(floodVariable) != "" { // it starts no proxy
		os.Exit(m.Run())
	}
	chooseShortTests()
	dir, err := os.MkdirTemp("", "fletch-e2e")
	if err != nil {
		panic(err)
	}
	status := 1
	if binary, err = testprogram.Fletch(dir); err != nil {
		fmt.Println(err)
	} else {
		status = m.Run()
	}
	_ = os.RemoveAll(dir)
	os.Exit(status)
}

func within(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), longestWait)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually repeats an attempt until it works.
func eventually(t *testing.T, attempt func() error) {
	t.Helper()
	for deadline := time.Now().Add(longestWait); ; time.Sleep(100 * time.Millisecond) {
		if err := attempt(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// cluster is a local cluster that belongs to a test.
type cluster struct {
	*dev.Cluster
	t       *testing.T
	options dev.Options
	// trust, if set, tells each new client how to trust the proxies.
	trust func(*client.Config)
}

func start(t *testing.T, options dev.Options) *cluster {
	t.Helper()
	if options.Dir == "" {
		options.Dir = folder(t)
	}
	options.Binary = cmp.Or(options.Binary, binary)
	options.Modules = map[string]string{"tally": tallySource}
	c, err := dev.Start(within(t), options)
	// A child that another test is starting has all our sockets until it execs, so
	// the ports of a cluster that has just stopped may look taken for an instant.
	for tries := 0; errors.Is(err, syscall.EADDRINUSE) && tries < 20; tries++ {
		time.Sleep(50 * time.Millisecond)
		c, err = dev.Start(within(t), options)
	}
	check(t, err)
	t.Cleanup(c.Stop)
	return &cluster{Cluster: c, t: t, options: options}
}

var crashed = regexp.MustCompile(`(?m)^(panic:|fatal error:|WARNING: DATA RACE)`)

// folder makes a place for a cluster. It is kept if the test fails, which it does
// if any log there tells of a crash.
func folder(t *testing.T) string { return folderIn(t, os.TempDir()) }

func folderIn(t *testing.T, parent string) string {
	dir, err := os.MkdirTemp(parent, "fletch-"+strings.ReplaceAll(t.Name(), "/", "-"))
	check(t, err)
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		for _, path := range logs {
			log, _ := os.ReadFile(path)
			if at := crashed.FindIndex(log); at != nil {
				t.Errorf("%s:\n%s", path, log[at[0]:min(len(log), at[0]+3000)])
			}
		}
		if t.Failed() {
			t.Logf("the data and the logs are in %s", dir)
		} else {
			check(t, os.RemoveAll(dir))
		}
	})
	return dir
}

// at makes a client of the named proxies, in that order of preference.
func (c *cluster) at(names ...string) *client.Client {
	c.t.Helper()
	config := client.Config{Token: c.Token, Timeout: longestWait}
	for _, name := range names {
		config.URLs = append(config.URLs, c.Process(name).URL)
	}
	if c.trust != nil {
		c.trust(&config)
	}
	return connect(c.t, config)
}

func connect(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	c, err := client.New(config)
	check(t, err)
	t.Cleanup(c.Close)
	return c
}

func (c *cluster) settle() {
	c.t.Helper()
	check(c.t, c.WaitSettled(within(c.t)))
}

// idOf is the ID under which the cluster knows a proxy, or 0.
func (c *cluster) idOf(name string) uint32 {
	c.t.Helper()
	status, err := c.Awake()[0].Status(within(c.t))
	check(c.t, err)
	for _, p := range status.Proxies {
		if p.Name == name {
			return p.ID
		}
	}
	return 0
}

// expect reads a key and compares its JSON.
func expect(t *testing.T, c *client.Client, key, want string) {
	t.Helper()
	got, err := c.Get(within(t), key)
	check(t, err)
	if string(got.Value) != want {
		t.Errorf("%s is %s, not %s", key, got.Value, want)
	}
}

// answer is what one attempt got, without a client's retries.
type answer struct {
	status  int
	body    string
	Outcome string `json:"outcome"`
	Detail  string `json:"detail"`
}

func send(t *testing.T, token, method, url, body string, headers ...string) answer {
	t.Helper()
	request, err := http.NewRequestWithContext(within(t), method, url, strings.NewReader(body))
	check(t, err)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+token)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	a := answer{status: response.StatusCode, body: string(text)}
	if a.status >= http.StatusBadRequest {
		check(t, json.Unmarshal(text, &a))
	}
	return a
}

// firstTestPort is $FLETCH_TEST_PORT, or 0 for any.
func firstTestPort() int {
	port, _ := strconv.Atoi(os.Getenv("FLETCH_TEST_PORT"))
	return port
}

func startSmall(t *testing.T, regions, proxies int) *cluster {
	return start(t, dev.Options{Regions: regions, Proxies: proxies, NoDelays: true, FirstPort: firstTestPort()})
}
