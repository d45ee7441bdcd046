package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"
)

// startCluster runs `fletch dev`, and returns a proxy's URL and a token.
func startCluster(t *testing.T, fletch string) (url, token string) {
	dir := t.TempDir()
	dev := exec.CommandContext(t.Context(), fletch, "dev", "--regions", "3", "--proxies", "1", "--dir", dir)
	dev.Cancel = func() error { return dev.Process.Signal(os.Interrupt) }
	dev.Dir = dir
	dev.Stderr = os.Stderr
	if err := dev.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() {
		ended <- dev.Wait()
		close(ended)
	}()
	t.Cleanup(func() { t.Log("fletch dev ended:", <-ended) })
	for {
		var cluster struct {
			Token   string
			Proxies []struct{ URL string }
		}
		if text, err := os.ReadFile(dir + "/cluster.json"); err == nil && json.Unmarshal(text, &cluster) == nil {
			return cluster.Proxies[0].URL, cluster.Token
		}
		select {
		case err := <-ended:
			t.Fatalf("fletch dev ended: %v", err)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// The keys of the README's checkout. A buyer is a command that takes a URL, a token, three keys to write and one to read.
const (
	cart    = "cart/9000000@osaka"
	block   = "event/9000000/block/0@osaka"
	counter = "event/9000000/counter@osaka"
	prices  = "event/9000000/prices@osaka"
)

func commandBuyer(fletch string) []string {
	return []string{"sh", "-c", `FLETCH_TOKEN=$2 "$0" call shop.checkout --url "$1" -w "$3" -w "$4" -w "$5" -r "$6" --args '{"seats": 1}'`, fletch}
}

var nodeBuyer = []string{"node", "--input-type=module", "--eval", `
import { Client } from "@halden-market/fletch";
const [url, token, ...keys] = process.argv.slice(1);
const answer = await new Client({ urls: [url], token }).call("shop.checkout", { write: keys.slice(0, 3), read: keys.slice(3), args: { seats: 1 } });
console.log(JSON.stringify(answer.result));`}

func pythonBuyer(python string) []string {
	return []string{python, "-I", "-c", `
import json, sys, fletch
url, token, *keys = sys.argv[1:]
answer = fletch.Client([url], token).call("shop.checkout", write=keys[:3], read=keys[3:], args={"seats": 1})
print(json.dumps(answer.result, separators=",:"))`}
}

const goBuyer = `package main

import (
	"context"
	"fmt"
	"os"

	"github.com/halden-market/fletch/client"
)

func main() {
	c, err := client.New(client.Config{URLs: os.Args[1:2], Token: os.Args[2]})
	if err != nil {
		panic(err)
	}
	answer, err := c.Call(context.Background(), "shop.checkout", client.Call{Write: os.Args[3:6], Read: os.Args[6:], Args: map[string]int{"seats": 1}})
	if err != nil {
		panic(err)
	}
	fmt.Printf("%s\n", answer.Result)
}
`

// expectCheckouts starts a cluster of an installed program, and has each buyer get the next seat.
func expectCheckouts(t *testing.T, dir, fletch string, buyers ...[]string) {
	url, token := startCluster(t, fletch)
	for i, buyer := range append(buyers, commandBuyer(fletch)) {
		expect(t, mustRun(t, dir, append(buyer, url, token, cart, block, counter, prices)...), fmt.Sprintf(`"seats":[%d]`, i+1))
	}
}

// newProject makes a folder outside the checkout, with an empty project for npm and Go, and a Python of its own.
func newProject(t *testing.T) (dir, itsPython string) {
	dir = t.TempDir()
	mustRun(t, dir, "npm", "init", "--yes")
	mustRun(t, dir, "go", "mod", "init", "buyer")
	mustRun(t, dir, *python, "-m", "venv", "--without-pip", "--system-site-packages", "venv") // Debian packages ensurepip apart
	return dir, dir + "/venv/bin/python3"
}

func TestTheArchiveRunsACheckout(t *testing.T) {
	expectCheckouts(t, t.TempDir(), unpackArchive(t)+"/fletch")
}

func TestThePackagesRunACheckout(t *testing.T) {
	dir, itsPython := newProject(t)
	r := release{version: version}
	mustRun(t, dir, "dpkg-deb", "--extract", released("fletch_%s_%s.deb", version, runtime.GOARCH), "root")
	mustRun(t, dir, "npm", "install", "--no-audit", "--no-fund", released("%s", r.npmPackage()))
	mustRun(t, dir, itsPython, "-m", "pip", "install", "--no-index", released("%s", r.wheel()))
	expectCheckouts(t, dir, dir+"/root/usr/bin/fletch", nodeBuyer, pythonBuyer(itsPython))
}

// This follows the manual word for word, and so installs the last commit.
func TestWhatIsInstalledFromAGitURLRunsACheckout(t *testing.T) {
	manual := must(os.ReadFile(repository + "/docs/installing.md"))
	commands := regexp.MustCompile("(?s)## From a Git URL\n.*?```sh\n(.*?)```").FindSubmatch(manual)[1]
	dir, itsPython := newProject(t)
	if err := os.WriteFile(dir+"/main.go", []byte(goBuyer), 0o644); err != nil {
		t.Fatal(err)
	}
	mustRun(t, dir, "env", "REPOSITORY=file://"+must(filepath.Abs(repository)), "GOBIN="+dir, "PATH="+filepath.Dir(itsPython)+":"+os.Getenv("PATH"),
		"npm_config_audit=false", "npm_config_prefer_offline=true", "PIP_NO_BUILD_ISOLATION=0", // to pip, 0 means that it fetches no setuptools
		"GOFLAGS=-trimpath", "CGO_ENABLED=0", // as in the release, whose compiled packages it can then use
		"sh", "-ec", string(commands))
	expectCheckouts(t, dir, dir+"/fletch", nodeBuyer, pythonBuyer(itsPython), []string{"go", "run", "."})
}
