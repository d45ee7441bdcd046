package e2e

import (
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func writeFile(t *testing.T, name, text string) (path string) {
	path = filepath.Join(t.TempDir(), name)
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// someAuthority is a certificate in PEM.
func someAuthority() string {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return strings.TrimSpace(string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
}

func TestSafeToStopAnswersForNoOtherProxy(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 2)
	admin, meant, other := c.admin(), c.Process("tokyo-1"), c.Process("tokyo-2")
	eventually(t, func() error { // just after a start, no voter may be to spare
		command, output := admin.begins(within(t), "safe-to-stop tokyo-2 --url "+meant.URL+","+other.URL)
		if err := command.Wait(); err != nil || !strings.Contains(output.String(), "tokyo-2 can be restarted") {
			return errors.New(output.String())
		}
		return nil
	})
	meant.Pause()
	defer meant.Resume()
	admin.types("safe-to-stop --url "+meant.URL+","+other.URL, 1, "one proxy")
}

func TestSafeToStopThroughABalancerAnswersOnlyForTheProxyThatIsNamed(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	behind, err := url.Parse(c.Process("tokyo-1").URL)
	check(t, err)
	balancer := httptest.NewServer(httputil.NewSingleHostReverseProxy(behind))
	defer balancer.Close()
	admin := terminal{t: t, env: []string{"FLETCH_URL=" + balancer.URL, "FLETCH_TOKEN=" + c.Token}}
	admin.types("safe-to-stop", 1, "may be a balancer")
	admin.types("safe-to-stop osaka-1", 1, "tokyo-1 has answered")
}

func TestAnEmptyFilterDropsNoFollowUps(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	admin, osaka := c.admin(), c.at("osaka-1")
	admin.types("endpoint set warehouse https://warehouse.invalid", 0, "")
	_, err := osaka.Deploy(within(t), "post", "def send(objects, args, ctx):\n    ctx.send('warehouse', 1)\n")
	check(t, err)
	_, err = osaka.Call(within(t), "post.send", client.Call{Write: []string{"order"}})
	check(t, err)
	admin.types("follow-ups drop --all --state pending --for=", 1, "--for is empty")
	admin.types("follow-ups drop --all --state=", 1, "--state is empty")
	admin.types("follow-ups list", 0, "warehouse")
}

func TestFollowUpCommandsFailIfAShelfIsLeftOut(t *testing.T) {
	t.Parallel()
	const id = "019b8c1e-7a40-7c3e-9d52-6f1b0c8e4a77"
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"follow_ups":[{"id":"`+id+`","carrier":"order"}],"unanswered":[3],"unfinished":[3]}`)
	}))
	defer proxy.Close()
	admin := terminal{t: t, env: []string{"FLETCH_URL=" + proxy.URL, "FLETCH_TOKEN=secret"}}
	var listed []client.FollowUp
	check(t, json.Unmarshal([]byte(admin.types("follow-ups list --json", 1, "[3] did not answer")), &listed))
	if len(listed) != 1 {
		t.Errorf("those that were found should be listed all the same: %v", listed)
	}
	admin.types("follow-ups drop --all --json", 1, "[3] did not answer")
	admin.types("follow-ups drop "+id, 0, "1 dropped")
}

func TestAnEndpointKeepsItsAuthorityUnlessItIsGivenAnother(t *testing.T) {
	t.Parallel()
	c, ca := startSmall(t, 3, 1), someAuthority()
	for _, step := range [][2]string{{"--endpoint-ca " + writeFile(t, "ca.pem", ca), ca}, {"--new-secret", ca}, {"--endpoint-ca=", ""}} {
		c.admin().types("endpoint set warehouse https://warehouse.invalid "+step[0], 0, "")
		endpoints, err := c.at("osaka-1").Endpoints(within(t))
		check(t, err)
		if got := endpoints[0].CA; got != step[1] {
			t.Errorf("after %s the authority is %.30q", step[0], got)
		}
	}
}
