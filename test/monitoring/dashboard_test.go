package monitoring

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/loopback"
)

var prometheusProgram = flag.String("prometheus", "prometheus", "the Prometheus server")

// prometheus is a server's URL.
type prometheus string

// startPrometheus scrapes a cluster as docs/monitoring.md says to, but more often.
func startPrometheus(t *testing.T, c *dev.Cluster) prometheus {
	token, err := connect(t, c, "osaka-1", client.Config{}).CreateToken(t.Context(), client.TokenSpec{Name: "prometheus", Scopes: []string{"monitor"}})
	check(t, err)
	var targets []string
	for _, p := range c.Awake() {
		targets = append(targets, strconv.Quote(strings.TrimPrefix(p.URL, "http://")))
	}
	dir, address := t.TempDir(), loopback.ForTest(t)
	config := fmt.Sprintf("scrape_configs: [{job_name: fletch, scrape_interval: 1s, authorization: {credentials: %q}, static_configs: [{targets: [%s]}]}]",
		token.Secret, strings.Join(targets, ", "))
	check(t, os.WriteFile(filepath.Join(dir, "config.yml"), []byte(config), 0o600))
	server := exec.CommandContext(t.Context(), *prometheusProgram,
		"--config.file", filepath.Join(dir, "config.yml"), "--storage.tsdb.path", dir, "--web.listen-address", address, "--log.level", "error")
	server.Stderr = os.Stderr
	check(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return prometheus("http://" + address)
}

// query returns each series' value under its legend, in which {{name}} stands for a label.
func (p prometheus) query(expr, legend string) (map[string]float64, error) {
	response, err := http.PostForm(string(p)+"/api/v1/query", url.Values{"query": {expr}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || len(answer.Data.Result) == 0 {
		return nil, fmt.Errorf("%s gives nothing: %s %v", expr, answer.Error, err)
	}
	values := map[string]float64{}
	for _, series := range answer.Data.Result {
		name := legend
		for label, value := range series.Metric {
			name = strings.ReplaceAll(name, "{{"+label+"}}", value)
		}
		if strings.Contains(name, "{{") {
			return nil, fmt.Errorf("%s lacks the labels of %s", expr, legend)
		}
		values[name], _ = strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64)
	}
	return values, nil
}

// draw runs all of the dashboard's queries, as Grafana would. It returns the lines by panel and legend.
func (p prometheus) draw(dashboard []byte) (map[string]float64, error) {
	var parsed struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	if err := json.Unmarshal(dashboard, &parsed); err != nil {
		return nil, err
	}
	variables := strings.NewReplacer("$instance", ".*", "$operation", "shop.checkout", "$__rate_interval", "1m")
	lines := map[string]float64{}
	for _, panel := range parsed.Panels {
		for _, target := range panel.Targets {
			values, err := p.query(variables.Replace(target.Expr), target.LegendFormat)
			if err != nil {
				return nil, err
			}
			numbers := 0
			for legend, value := range values {
				lines[panel.Title+": "+legend] = value
				if !math.IsNaN(value) {
					numbers++
				}
			}
			if numbers == 0 {
				return nil, fmt.Errorf("%s gives no number", target.Expr)
			}
		}
	}
	return lines, nil
}

func withArgs(args string) client.Call {
	call := sale
	call.Args = json.RawMessage(args)
	return call
}

// keepShopping makes, for each checkout that succeeds, three that are rejected, two with errors and one that is invalid.
func keepShopping(t *testing.T, c *client.Client) {
	var shopping sync.WaitGroup
	t.Cleanup(shopping.Wait)
	shopping.Go(func() {
		for t.Context().Err() == nil {
			for args, times := range map[string]int{`{"seats": 1}`: 1, `{"seats": 2000000}`: 3, `{"typo": 1}`: 2} {
				for range times {
					_, _ = c.Call(t.Context(), "shop.checkout", withArgs(args))
				}
			}
			_, _ = c.Call(t.Context(), "shop.missing", sale)
		}
	})
}

// inProportion checks rates, by outcome, against those of keepShopping.
func inProportion(rate func(outcome string) float64) error {
	for outcome, want := range map[string]float64{"rejected": 3, "error": 2, "invalid": 1} {
		if got := rate(outcome) / rate("succeeded"); !(math.Abs(got-want) < 0.3) {
			return fmt.Errorf("there are %.2f %s for each success, not %v", got, outcome, want)
		}
	}
	return nil
}

func TestTheDashboardAndTheConsoleShowWhatClientsGet(t *testing.T) {
	t.Parallel()
	c := startShop(t)
	p := startPrometheus(t, c)
	shopper := connect(t, c, "osaka-1", client.Config{})
	keepShopping(t, shopper)
	dashboard, err := os.ReadFile("../../deploy/grafana.json")
	check(t, err)
	const floor = 0.018 // a commit's round trip to Tokyo, less a histogram's error

	eventually(t, func() error {
		lines, err := p.draw(dashboard)
		if err != nil {
			return err
		}
		if median, p99 := lines["Waits of $operation: median"], lines["Waits of $operation: p99"]; !(median > floor && p99 >= median) {
			return fmt.Errorf("checkouts take %v s at the median, and %v s at p99", median, p99)
		}
		if share := lines["Errors: Errors"]; math.Abs(share-2.0/7) > 0.05 {
			return fmt.Errorf("%v of the operations are errors", share)
		}
		return inProportion(func(outcome string) float64 { return lines["Throughput: "+outcome] + lines["Errors: "+outcome] })
	})

	eventually(t, func() error {
		samples, err := connect(t, c, "frankfurt-1", client.Config{}).Traffic(t.Context())
		if err != nil || len(samples) == 0 {
			return errors.Join(err, errors.New("the console has no traffic"))
		}
		last := samples[len(samples)-1]
		isCheckout := func(w client.Waits) bool { return w.Operation == "shop.checkout" && w.P50Ms > 1000*floor }
		if last.Reporting != 4 || last.Proxies != 4 || !slices.ContainsFunc(last.Waits, isCheckout) {
			return fmt.Errorf("the console has %+v", last)
		}
		return inProportion(func(outcome string) float64 { return float64(last.Rates[outcome]) })
	})

	// The alerts' own tests make their series up, so they would not notice a metric that was renamed.
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	check(t, err)
	for _, name := range regexp.MustCompile(`fletch_\w+`).FindAllString(string(alerts)+string(dashboard), -1) {
		if _, err := p.query(fmt.Sprintf("last_over_time(%s[1h])", name), ""); err != nil {
			t.Error(err)
		}
	}
}
