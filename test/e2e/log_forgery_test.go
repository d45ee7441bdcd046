//go:build slow

package e2e

import (
	"bytes"
	"crypto/rand"
	byteorder "encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/internal/shell/pki"
	"github.com/halden-market/fletch/internal/shell/raftlog"
)

// An ordinary procedure, which says what it did not like.
const pickSeatSource = `
allow_call("pick", write = ["cart/{sub}"])

def pick(objects, args):
    if args["seat"] not in ("A1", "A2"):
        reject("there is no seat " + args["seat"])
    objects[0].value = args["seat"]
`

// logLookalike is valid UTF-8 that is also the header of an empty record in each of the store's first logs.
// With spoil, each checksum is off by one bit.
func logLookalike(logs int, spoil uint32) string {
	var text []byte
	for number := 1; number <= logs; number++ {
		for filler := 0; ; filler++ {
			header := byteorder.LittleEndian.AppendUint32([]byte{0, 0, 0, 0, 0, 0, 9}, uint32(number))
			header = fmt.Appendf(header, "%08d", filler)
			sum := crc32.Checksum(header[6:], crc32.MakeTable(crc32.Castagnoli))
			byteorder.LittleEndian.PutUint32(header, ((sum>>15|sum<<17)+0xa282ead8)^spoil)
			if utf8.Valid(header) {
				text = append(text, header...)
				break
			}
		}
	}
	return string(text)
}

// A shopper with nothing but her own JWT, and within her rate, asks for seats with odd names while the shop is
// in use. No disk fails, and nothing is killed. Then the operator stops the cluster, and starts it again.
func TestNoShoppersTextKeepsAProxyFromRestarting(t *testing.T) {
	restartAfterRejections(t, logLookalike(52, 0))
}

// The control for the test above: the same text, but for one bit in each checksum.
func TestHarmlessTextKeepsNoProxyFromRestarting(t *testing.T) {
	restartAfterRejections(t, logLookalike(52, 1))
}

func restartAfterRejections(t *testing.T, seat string) {
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	admin, key := c.at("osaka-1"), newKey(t)
	_, err := admin.Deploy(within(t), "seats", pickSeatSource)
	check(t, err)
	_, err = admin.PutIssuer(within(t), "login", client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key)})
	check(t, err)
	shopper := connect(t, client.Config{URLs: []string{c.Process("osaka-1").URL}, Token: tokenOf(t, key, "mallory"), Timeout: longestWait})
	_, err = shopper.Call(within(t), "seats.pick", client.Call{Write: []string{"cart/mallory"}, Args: map[string]string{"seat": "A1"}})
	check(t, err)

	for range 24 {
		_, err := shopper.Call(within(t), "seats.pick", client.Call{Write: []string{"cart/mallory"}, Args: map[string]string{"seat": seat}})
		if client.OutcomeOf(err) != client.Rejected {
			t.Fatal(err)
		}
		var others sync.WaitGroup // write half a megabyte, so that the store goes on to further logs
		for n := range 8 {
			others.Go(func() {
				for range 16 {
					if _, err := admin.Put(within(t), fmt.Sprint("other/", n), strings.Repeat(rand.Text(), 150)); err != nil {
						t.Error(err)
					}
				}
			})
		}
		others.Wait()
	}

	for _, p := range c.Processes() {
		p.Stop()
	}
	for _, p := range c.Processes() {
		check(t, p.Start())
	}
	for _, p := range c.Processes() {
		if err := p.WaitUp(within(t)); err != nil {
			lines := strings.Split(strings.ReplaceAll(strings.TrimSpace(p.LogTail()), p.Data, "DATA"), "\n")
			t.Errorf("%s does not start again:\n%s", p.Name, strings.Join(lines[max(len(lines)-2, 0):], "\n"))
		}
	}
	if !t.Failed() {
		expect(t, admin, "cart/mallory", `"A1"`)
	}
}

// deletesTheAtlas is a record in Pebble's oldest format, in plain ASCII. With spoil, its checksum is off by one bit.
func deletesTheAtlas(spoil uint32) string {
	for sequence := uint64(1 << 40); ; sequence++ {
		record := byteorder.LittleEndian.AppendUint64([]byte{0, 0, 0, 0, 19, 0, 1}, sequence)
		record = append(record, "\x01\x00\x00\x00\x00\x05atlas"...)
		sum := crc32.Checksum(record[6:], crc32.MakeTable(crc32.Castagnoli))
		byteorder.LittleEndian.PutUint32(record, ((sum>>15|sum<<17)+0xa282ead8)^spoil)
		if slices.Max(record) < 0x80 {
			return string(record)
		}
	}
}

func TestNoShoppersTextErasesAProxyThatIsKilled(t *testing.T) { killAfter(t, deletesTheAtlas(0)) }

// The control for the test above.
func TestHarmlessTextErasesNoProxyThatIsKilled(t *testing.T) { killAfter(t, deletesTheAtlas(1)) }

// killAfter has calls rejected for an odd seat, and then kills a proxy at the worst of 150 moments. To find
// that, it pauses the proxy and opens a copy of its store. It changes nothing in the proxy's own folder.
func killAfter(t *testing.T, text string) {
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	api, p := c.at("osaka-1"), c.Process("seoul-1")
	_, err := api.Deploy(within(t), "seats", pickSeatSource)
	check(t, err)
	pick := func(seat string) {
		_, err := api.Call(within(t), "seats.pick", client.Call{Write: []string{"cart/mallory"}, Args: map[string]string{"seat": seat}})
		if client.OutcomeOf(err) != client.Rejected {
			t.Error(err)
		}
	}
	for first, n := newestInLog(t, p, "*.log"), 0; newestInLog(t, p, "*.log") == first && n < 200; n++ { // until the store is in its second log
		var shoppers sync.WaitGroup
		for range 8 {
			shoppers.Go(func() { pick(strings.Repeat(text, 37)) })
		}
		shoppers.Wait()
	}
	for last, logs, n := newestInLog(t, p, "*.log"), 2, 0; logs < 6 && n < 2000; n++ { // others write, until the first file is in use again
		_, err := api.Put(within(t), "other", strings.Repeat(rand.Text(), 600))
		check(t, err)
		if newest := newestInLog(t, p, "*.log"); newest != last {
			if log, _ := os.ReadFile(newest); bytes.Contains(log, []byte(text)) {
				break
			}
			last, logs = newest, logs+1
		}
	}
	for range 4 { // past what the cluster's start has left in that file
		_, err := api.Put(within(t), "other", strings.Repeat(rand.Text(), 600))
		check(t, err)
	}
	key, err := os.ReadFile(filepath.Join(p.Data, pki.KeyFile))
	check(t, err)
	for moment := 1; moment <= 150; moment++ {
		pick(strings.Repeat("x", moment))
		time.Sleep(50 * time.Millisecond)
		p.Pause()
		dir := t.TempDir()
		check(t, os.CopyFS(dir, os.DirFS(filepath.Join(p.Data, "store"))))
		store, contents, err := raftlog.Open(raftlog.Config{Dir: dir})
		if err == nil {
			check(t, store.Close())
		}
		if err == nil && contents.Atlas == nil || moment == 150 {
			t.Logf("it is killed at moment %d", moment)
			break
		}
		check(t, os.RemoveAll(dir))
		p.Resume()
	}
	p.Kill()
	check(t, p.Start())
	check(t, p.WaitUp(within(t)))
	if now, _ := os.ReadFile(filepath.Join(p.Data, pki.KeyFile)); !bytes.Equal(now, key) {
		t.Errorf("without a complaint, %s takes its disk for an empty one, and has erased its keys", p.Name)
	}
}
