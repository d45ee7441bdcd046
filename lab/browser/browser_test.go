package browser

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// waitLimit is how long a test waits for what should take a second.
const waitLimit = time.Minute

// tab is a page in a real browser.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func findBrowser(t *testing.T) string {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this test needs chromium")
	}
	return path
}

// openTab fails the test if the page throws, or breaks its own content policy,
// as anything fetched from elsewhere would.
func openTab(t *testing.T, url string) *tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findBrowser(t)), chromedp.NoSandbox,
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	ctx, quit := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	var watcher sync.WaitGroup
	t.Cleanup(func() { closeTab(); quit(); watcher.Wait() })
	b := &tab{t, ctx}
	b.do(chromedp.EmulateViewport(1440, 860))
	messages := chromedp.Console(ctx)
	watcher.Go(func() {
		for m, err := range messages {
			if err == nil && (m.IsException() || m.Type == "error" && m.Source != "network") {
				t.Errorf("the browser says: %s", m.Text)
			}
		}
	})
	b.do(chromedp.Navigate(url))
	return b
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// await waits for a JavaScript expression to be true.
func (b *tab) await(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(50 * time.Millisecond) {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+condition+")"))
		if holds {
			return
		}
		if time.Now().After(deadline) {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			b.t.Fatalf("never true: %s (%v). The page says:\n%s", condition, err, text)
		}
	}
}

func (b *tab) awaitText(selector, text string) {
	b.t.Helper()
	b.await(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text))
}

func (b *tab) awaitCount(selector string, count int) {
	b.t.Helper()
	b.await(fmt.Sprintf("document.querySelectorAll(%q).length == %d", selector, count))
}

func (b *tab) awaitSparks() {
	b.t.Helper()
	b.await(`traffic.getContext("2d").getImageData(0, 0, traffic.width, traffic.height).data.some((byte) => byte)`)
}

func (b *tab) enter(selector, text string) {
	b.t.Helper()
	b.await(fmt.Sprintf("(document.querySelector(%q).value = '', true)", selector))
	b.do(chromedp.SendKeys(chromedp.CSS(selector), text+"\r"))
}

func (b *tab) photograph(path string) {
	b.t.Helper()
	png, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(path, png, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
