package browser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/halden-market/fletch/internal/knownbug"
)

// sharingPage answers its own requests for streams, and lists them. Keys that begin with "absent" are.
const sharingPage = `<link rel="icon" href="data:,"><script type="module">
	import { Client } from "/fletch.js";
	const streams = [];
	window.fetch = async (url, { signal }) => {
		signal.throwIfAborted();
		const query = new URL(url).searchParams, began = Date.now();
		const keys = [...query.getAll("key"), ...query.getAll("keys").flatMap((group) => group.slice(1, -1).split(","))];
		streams.push({ keys, signal });
		return new Response(new ReadableStream({ start(body) {
			const send = (block) => body.enqueue(new TextEncoder().encode(block + "\n\n"));
			send(keys.map((key) => "event: object\ndata: " + JSON.stringify({ key, version: key.startsWith("absent") ? 0 : 1 })).join("\n\n"));
			const timer = setInterval(() => send(": " + (Date.now() - began)), 200);
			signal.addEventListener("abort", () => (clearInterval(timer), body.close()));
		} }));
	};
	const client = new Client({ urls: [location.origin], token: "a token" });
	const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
	const watching = (name, count) => new Promise(async (resolve) => {
		for await (const event of client.watch(Array.from({ length: count }, (_, i) => name + "-" + i))) if (event.type == "object") resolve();
	});
	window.counted = await (async () => { %s })();
</script>`

// countInPage returns the number that a script returns.
func countInPage(t *testing.T, script string) int {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/fletch.js" {
			http.ServeFile(w, r, "../../examples/storefront/page/fletch.min.js")
			return
		}
		w.Header().Set("Content-Type", "text/html")
		fmt.Fprintf(w, sharingPage, script)
	}))
	t.Cleanup(site.Close)
	b := openTab(t, site.URL)
	b.await("'counted' in window")
	count, err := chromedp.Run(b.ctx, chromedp.Evaluate[int]("counted"))
	check(t, err)
	return count
}

func TestSixLargeWatchesLeaveAConnection(t *testing.T) {
	findBrowser(t)
	if knownbug.MayFail(t, 1422, `take \d+ connections`) {
		return
	}
	const script = `for (const map of "abcdef") await watching(map, 260);
		return streams.filter(({ signal }) => !signal.aborted).length`
	if open := countInPage(t, script); open > 5 {
		t.Errorf("1,560 keys take %d connections", open)
	}
}

func TestANewWatchEndsNoStreamOfOtherAbsentKeys(t *testing.T) {
	findBrowser(t)
	if knownbug.MayFail(t, 1902, `has ended \d+ times`) {
		return
	}
	const script = `for (const [name, count] of [["a", 1], ["b", 1], ["absent", 14], ["absent-cart", 1]]) await watching(name, count), await sleep(500);
		return streams.filter(({ keys, signal }) => keys.includes("absent-0") && signal.aborted).length`
	if ended := countInPage(t, script); ended > 0 {
		t.Errorf("the stream of 14 absent keys has ended %d times, at the cost of up to 70 requests", ended)
	}
}

func TestWatchesThatBeginTogetherAskForFewStreams(t *testing.T) {
	findBrowser(t)
	const script = `await Promise.all(Array.from({ length: 16 }, (_, block) => watching(block, 1)));
		return streams.length`
	if asked := countInPage(t, script); asked > 6 {
		t.Errorf("16 watches ask for %d streams", asked)
	}
}

// mixedStreams counts the streams that have the keys of the watch "absent" and those of another.
const mixedStreams = `streams.filter(({ keys }) => keys.includes("absent-0") && keys.some((key) => !key.startsWith("absent"))).length`

func TestALargeWatchHasATrialThoughAnotherWaitsBehindIt(t *testing.T) {
	findBrowser(t)
	// The large watch gets its turn only once another has listed the locks, and so has joined the line.
	const script = `await watching("a", 1), await watching("b", 1);
		const { locks } = navigator;
		locks.request = async (name, ...rest) => {
			if (name.endsWith(" choosing")) await new Promise((listed) => {
				delete locks.request;
				locks.query = () => (delete locks.query, locks.query().finally(() => setTimeout(listed)));
				watching("c", 1);
			});
			return LockManager.prototype.request.call(locks, name, ...rest);
		};
		await watching("absent", 60);
		return ` + mixedStreams
	if mixed := countInPage(t, script); mixed > 0 {
		t.Errorf("60 absent keys were in %d streams of others", mixed)
	}
}

func TestALargeWatchHasATrialThoughAnotherHasOne(t *testing.T) {
	findBrowser(t)
	if knownbug.MayFail(t, 1763, `in \d+ streams of others`) {
		return
	}
	const script = `await watching("a", 1), await watching("b", 1);
		const serve = fetch;
		await new Promise((asked) => {
			window.fetch = () => new Promise(() => (window.fetch = serve, asked()));
			watching("slow", 1);
		});
		await watching("absent", 60);
		return ` + mixedStreams
	if mixed := countInPage(t, script); mixed > 0 {
		t.Errorf("60 absent keys were in %d streams of others", mixed)
	}
}

func TestSixWatchesWithOtherClaimsLeaveAConnection(t *testing.T) {
	findBrowser(t)
	if knownbug.MayFail(t, 1562, `take \d+ connections`) {
		return
	}
	const script = `const serve = fetch;
		window.fetch = async (url, init) => {
			const other = new URL(url).searchParams.getAll("key").find((key) => key != init.headers.get("Authorization").split(".")[2]);
			return other ? Response.json({ outcome: "refused", code: "forbidden", detail: "not " + other }, { status: 403 }) : serve(url, init);
		};
		for (const show of "abcdef") await new Promise(async (resolve) => {
			const token = ["e30", btoa('{"sub":"aiko1"}'), show].join(".");
			for await (const event of new Client({ urls: [location.origin], token }).watch([show])) if (event.type == "object") resolve();
		});
		await sleep(4000);
		return streams.filter(({ signal }) => !signal.aborted).length`
	if open := countInPage(t, script); open > 5 {
		t.Errorf("six tokens of one user take %d connections", open)
	}
}
