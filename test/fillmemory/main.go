// Fillmemory fills the memory of a local cluster with a token whose only scope is read. It shows the fullest
// proxy's memory, and what another token's write of a few bytes gets. It exits with 1 if such a write was refused
// for memory, or a proxy took more than its --memory. run.sh starts the cluster for it.
//
// With -job gather it first stores objects everywhere, well within all budgets. It then checks the version of each
// four times, at one proxy. With -job absent it keeps reading names that nobody has used.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	file    = flag.String("cluster", ".fletch/cluster.json", "the cluster.json of fletch dev")
	reader  = flag.String("token", "", "a token with the scope read")
	job     = flag.String("job", "gather", "gather or absent")
	each    = flag.Int("objects", 56, "how many objects of 250 KiB gather stores at each proxy")
	longest = flag.Duration("for", time.Minute, "how long absent reads; gather gets five times that at most")
	after   = flag.Duration("after", time.Minute, "how long to watch afterwards")
	budget  = flag.Int("memory", 512, "the proxies' --memory, in MiB")
)

var cluster struct {
	Token   string
	Proxies []struct {
		Name, Region, URL string
		PID               int
	}
}

var (
	web    = &http.Client{Timeout: 12 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
	began  = time.Now()
	txns   atomic.Int64
	failed bool
)

func send(method, url, token, body string) (status int, answer string) {
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := web.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func number(pattern, text string) float64 {
	if found := regexp.MustCompile(pattern).FindStringSubmatch(text); found != nil {
		n, _ := strconv.ParseFloat(found[1], 64)
		return n
	}
	return 0
}

func report(stage string) {
	var data, resident float64
	over := 0
	for _, p := range cluster.Proxies {
		proc, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
		_, metrics := send("GET", p.URL+"/metrics", cluster.Token, "")
		rss := number(`VmRSS:\s+(\d+)`, string(proc)) / 1024
		data = max(data, number(`(?m)^fletch_memory_data_bytes (\S+)`, metrics)/(1<<20))
		resident = max(resident, rss)
		if rss > float64(*budget) {
			over++
		}
	}
	var refused atomic.Int64
	var writes sync.WaitGroup
	for _, p := range cluster.Proxies {
		writes.Go(func() {
			if _, answer := send("PUT", p.URL+"/v1/objects/honest/"+p.Name+"@"+p.Region, cluster.Token, "1"); strings.Contains(answer, "out_of_memory") {
				refused.Add(1)
			}
		})
	}
	writes.Wait()
	failed = failed || over > 0 || refused.Load() > 0
	fmt.Printf("%4.0f s %-7s %6d txns | fullest: data %3.0f%% of its share, resident %4.0f MiB | %d over --memory | a write of one byte is refused at %d of %d proxies\n",
		time.Since(began).Seconds(), stage, txns.Load(), 100*data/(float64(*budget-192)/2), resident, over, refused.Load(), len(cluster.Proxies))
}

// during reports until some work is done.
func during(stage string, work *sync.WaitGroup) {
	done := make(chan struct{})
	go func() { work.Wait(); close(done) }()
	for {
		select {
		case <-done:
			report(stage)
			return
		case <-time.After(10 * time.Second):
			report(stage)
		}
	}
}

func readAbsent() {
	var work sync.WaitGroup
	for n := range 96 {
		at := cluster.Proxies[n%len(cluster.Proxies)]
		padding := strings.Repeat("x", 256-17-len(at.Region))
		work.Go(func() {
			for end := time.Now().Add(*longest); time.Now().Before(end); {
				keys := make([]string, 16)
				for i := range keys {
					keys[i] = fmt.Sprintf(`"%016x%s@%s"`, rand.Uint64(), padding, at.Region)
				}
				if status, _ := send("POST", at.URL+"/v1/txn", *reader, `{"get":[`+strings.Join(keys, ",")+`]}`); status == http.StatusOK {
					txns.Add(1)
				} else {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	during("reading", &work)
}

func gather() {
	var work sync.WaitGroup
	value := `"` + strings.Repeat("x", 250<<10) + `"`
	keys := make(chan string, *each*len(cluster.Proxies))
	for _, p := range cluster.Proxies {
		work.Go(func() {
			for i := range *each {
				key := fmt.Sprintf("plan/%s/%d@%s", p.Name, i, p.Region)
				if status, _ := send("PUT", p.URL+"/v1/objects/"+key, cluster.Token, value); status == http.StatusOK {
					keys <- key
				}
				time.Sleep(time.Second)
			}
		})
	}
	during("storing", &work)
	close(keys)
	fmt.Println(len(keys), "objects are stored. From here on only the reader's token is used, but for the writes of one byte")
	if failed {
		fmt.Println("the cluster is too full already; lower -objects")
		os.Exit(2)
	}
	at, end := cluster.Proxies[1], time.Now().Add(5**longest)
	for range 8 {
		work.Go(func() {
			for key := range keys {
				for i := 0; i < 4 && time.Now().Before(end); i++ {
					send("POST", at.URL+"/v1/txn", *reader, `{"if":{"`+key+`":1}}`)
					txns.Add(1)
				}
			}
		})
	}
	during("reading", &work)
}

func main() {
	flag.Parse()
	text, err := os.ReadFile(*file)
	if err != nil || json.Unmarshal(text, &cluster) != nil {
		fmt.Println("cannot read", *file)
		os.Exit(2)
	}
	status, _ := send("PUT", cluster.Proxies[0].URL+"/v1/objects/probe", *reader, "1")
	fmt.Println("a write with the reader's token gets", status)
	report("idle")
	if *job == "absent" {
		readAbsent()
	} else {
		gather()
	}
	var rest sync.WaitGroup
	rest.Go(func() { time.Sleep(*after) })
	during("idle", &rest)
	if failed {
		os.Exit(1)
	}
}
