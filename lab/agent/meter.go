package agent

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/api"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/rest"
)

// meter adds up what a proxy costs between readings, across its restarts.
type meter struct {
	mu   sync.Mutex
	cost report.Cost
	cpu  time.Duration // at the last reading
	// counters are as the process pid last showed them.
	pid      int
	counters map[string]float64
}

// Measure reports what each proxy has cost since the last call.
func (h *Host) Measure(_ None, costs *[]report.Cost) error {
	proxies := h.all()
	*costs = make([]report.Cost, len(proxies))
	stolen := h.steal.Read()
	var all sync.WaitGroup
	for i, p := range proxies {
		all.Go(func() {
			usage := p.Usage()
			p.meter.scrape(h.agent.ctx, h.admin, p.Process, 3*time.Second)
			(*costs)[i] = p.meter.read(p.Process, usage)
			(*costs)[i].Stolen = stolen
			(*costs)[i].Traces = h.collector.take(p.Name)
		})
	}
	all.Wait()
	return nil
}

func (h *Host) watchMemory() {
	for tick := time.Tick(500 * time.Millisecond); h.agent.ctx.Err() == nil; <-tick {
		for _, p := range h.all() {
			rss := p.Usage().RSS
			p.meter.mu.Lock()
			p.meter.cost.PeakRSS = max(p.meter.cost.PeakRSS, rss)
			p.meter.mu.Unlock()
		}
	}
}

func (m *meter) read(p *dev.Process, usage dev.Usage) report.Cost {
	disk := sizeOf(p.Data)
	m.mu.Lock()
	defer m.mu.Unlock()
	usage.CPU = max(usage.CPU, m.cpu) // a reading that failed is made up for by the next
	cost := m.cost
	cost.Proxy, cost.PID = p.Name, p.PID()
	cost.CPU = usage.CPU - m.cpu
	cost.PeakRSS = max(cost.PeakRSS, usage.RSS)
	cost.Disk = disk
	m.cost = report.Cost{}
	m.cpu = usage.CPU
	return cost
}

// scrape reads the proxy's counters. If it cannot, what they have counted is
// added at the next try, or lost with the process.
func (m *meter) scrape(ctx context.Context, admin *rest.Admin, p *dev.Process, within time.Duration) {
	pid := p.PID()
	if pid == 0 || p.Paused() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	if text, err := admin.Do(ctx, http.MethodGet, p.URL+"/metrics", ""); err == nil {
		m.count(pid, string(text))
		_ = keepMetrics(p.Log, string(text)) // a run does not depend on them
	}
}

// keepMetrics saves a reading beside its proxy's log, since a run on rented machines cannot be
// repeated to look at one more counter.
func keepMetrics(log, metrics string) error {
	name := fmt.Sprintf("%s.%d.metrics", strings.TrimSuffix(log, ".log"), time.Now().UnixMilli())
	return os.WriteFile(name, []byte(metrics), 0o600)
}

func (m *meter) count(pid int, metrics string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if pid != m.pid {
		m.pid = pid
		m.counters = map[string]float64{}
	}
	for name, total := range map[string]*float64{
		api.MetricJWTChecks: &m.cost.JWTChecks, api.MetricCoreBusy: &m.cost.CoreSeconds,
		api.MetricWANBytes: &m.cost.WANBytes, api.MetricMoves: &m.cost.Moves, api.MetricVisits: &m.cost.Visits,
		api.MetricMigrations: &m.cost.Migrations, api.MetricElections: &m.cost.Elections, api.MetricHandovers: &m.cost.Handovers,
		"fletch_disk_sync_seconds_sum": &m.cost.SyncSeconds, "fletch_core_paced_seconds_total": &m.cost.PacedSeconds,
	} {
		*total += m.advance(name, sumOf(metrics, name))
	}
	kernel, ready := threadSeconds(pid)
	m.cost.KernelSeconds += m.advance("kernel", kernel)
	m.cost.ReadySeconds += m.advance("ready", ready)
	for _, found := range refusalLine.FindAllStringSubmatch(metrics, -1) {
		if more := m.advance(found[1], sumOf(found[0], api.MetricRefusals)); more > 0 {
			if m.cost.Refusals == nil {
				m.cost.Refusals = map[string]float64{}
			}
			m.cost.Refusals[found[2]] += more
		}
	}
}

// threadSeconds is how long a process's threads have run in the kernel, and have waited for a processor. Only Linux tells.
func threadSeconds(pid int) (kernel, ready float64) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil {
			kernel += procfs.ProcStat{STime: stat.STime}.CPUTime()
		}
		if stat, err := thread.Schedstat(); err == nil {
			ready += time.Duration(stat.WaitingNanoseconds).Seconds()
		}
	}
	return kernel, ready
}

// refusalLine finds a series' name with its labels, and its reason.
var refusalLine = regexp.MustCompile(`(` + api.MetricRefusals + `\{.*reason="(\w+)".*\}) .*`)

// advance returns how much a counter has grown.
func (m *meter) advance(name string, now float64) float64 {
	more := max(now-m.counters[name], 0)
	m.counters[name] += more
	return more
}

// sumOf adds up a metric, over all its labels, in Prometheus's text format.
func sumOf(metrics, name string) (sum float64) {
	for line := range strings.Lines(metrics) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			fields := strings.Fields(line)
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum += value
		}
	}
	return sum
}

func sizeOf(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil // files come and go under a running proxy
	})
	return bytes
}
