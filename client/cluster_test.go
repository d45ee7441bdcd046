package client_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

// stopCluster ends the examples' cluster, if one was started.
var stopCluster = func() {}

func TestMain(m *testing.M) {
	defer func() { stopCluster() }()
	m.Run()
}

// cluster returns the URLs and the token of a real cluster, which it starts on first use.
// The program is $FLETCH_BINARY, or else is built from the repository around this module.
var cluster = sync.OnceValues(func() ([]string, string) {
	dir, err := os.MkdirTemp("", "fletch-examples")
	if err != nil {
		panic(err)
	}
	binary := os.Getenv("FLETCH_BINARY")
	if binary == "" {
		binary = filepath.Join(dir, "fletch")
		if output, err := exec.Command("go", "build", "-C", "..", "-o", binary, "./cmd/fletch").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("building fletch: %v\n%s", err, output))
		}
	}
	dev := exec.Command(binary, "dev", "--regions", "3", "--proxies", "1", "--port", "0", "--dir", dir)
	if err := dev.Start(); err != nil {
		panic(err)
	}
	stopCluster = func() {
		_ = dev.Process.Signal(os.Interrupt)
		_ = dev.Wait()
		_ = os.RemoveAll(dir)
	}
	return awaitManifest(filepath.Join(dir, "cluster.json"))
})

// awaitManifest reads the file that fletch dev writes once its cluster is ready.
func awaitManifest(path string) (urls []string, token string) {
	var manifest struct {
		Token   string
		Proxies []struct{ URL string }
	}
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		text, err := os.ReadFile(path)
		if err != nil || json.Unmarshal(text, &manifest) != nil {
			continue
		}
		for _, p := range manifest.Proxies {
			urls = append(urls, p.URL)
		}
		return urls, manifest.Token
	}
	panic("fletch dev never became ready; see the logs beside " + path)
}

func connect() *client.Client {
	urls, token := cluster()
	c, err := client.New(client.Config{URLs: urls, Token: token})
	if err != nil {
		panic(err)
	}
	return c
}
