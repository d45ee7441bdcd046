package attack

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/halden-market/fletch/internal/core/object"
)

// These attacks go for the holder's thread. Their callers never pause, whatever they are told.
func init() {
	spin := calls{function: "spin", body: ownKey}
	register(
		spin.attack("spin", "SIZE callers of `while True` at one proxy", 32),
		calls{function: "spin", body: ownKey, everywhere: true}.attack("spin-everywhere", "the same, dealt over all proxies", 120),
		calls{function: "spin", body: neighboursKey, admin: true}.attack("spin-shared", "the same at one proxy, on the neighbour's objects", 32),
		calls{function: "collide", body: ownKey}.attack("dear-steps", "SIZE callers of the procedure whose steps take longest", 32),
		calls{function: "brief", body: ownKey}.attack("almost-costly", "SIZE callers of a procedure that is just short of costly", 256),
		calls{function: "nothing", body: tinyFloatArgs}.attack("float-args", "SIZE callers send 256 KiB of 1e-330 as args", 32),
		calls{function: "measure", body: tinyFloatValues, prepare: storeTinyFloats}.attack("float-values", "SIZE callers load ten such stored values", 32),
		calls{function: "missing", body: manyNames}.attack("many-names", "SIZE callers send the args that take the API longest to check", 32),
	)
}

const costlySource = `
def spin(objects, args):
    while True:
        pass

def collide(objects, args):
    d = {}
    for i in range(5000):
        d[i << 32] = 0

def brief(objects, args):
    for _ in range(4500):
        pass

def nothing(objects, args):
    pass

def measure(objects, args):
    return [len(o.value) for o in objects]
`

// calls is an attack in which each caller repeats one call.
type calls struct {
	function   string
	body       func(p Proxy, caller int) string
	prepare    func(context.Context, *Target) error
	everywhere bool // and not only at the first proxy
	admin      bool // with the cluster's token, which may touch any key
}

func (c calls) attack(name, about string, size int) Attack {
	return Attack{Name: name, About: about, Size: size, Prepare: c.deploy, Run: c.run}
}

func (c calls) deploy(ctx context.Context, t *Target) error {
	if _, err := t.Admin.Deploy(ctx, "costly", costlySource); err != nil || c.prepare == nil {
		return err
	}
	return c.prepare(ctx, t)
}

func (c calls) run(ctx context.Context, t *Target) error {
	if c.admin {
		t.Token = t.bundle.AdminToken
	}
	proxies := t.Proxies[:1]
	if c.everywhere {
		proxies = t.Proxies
	}
	bodies := make([][]byte, t.Size)
	for i := range bodies {
		bodies[i] = []byte(c.body(proxies[i%len(proxies)], i))
	}
	return Swarm(ctx, t.Size, func(ctx context.Context, i int) error {
		t.Hit(ctx, proxies[i%len(proxies)], http.MethodPost, "/v1/call/costly."+c.function, bodies[i])
		return nil
	})
}

func attackersKey(p Proxy, n int) string { return fmt.Sprintf("%s%d@%s", Prefix, n, p.Region) }

func ownKey(p Proxy, caller int) string {
	return fmt.Sprintf(`{"write": [%q]}`, attackersKey(p, caller))
}

func neighboursKey(p Proxy, caller int) string {
	return fmt.Sprintf(`{"write": ["neighbour/%s/%d@%s"]}`, p.Name, caller%objectsPerProxy, p.Region)
}

// tinyFloats is the largest value made of numbers that take strconv's slow path.
func tinyFloats() string {
	const one = "1e-330,"
	return "[" + strings.Repeat(one, object.MaxValueBytes/len(one)-1) + "0]"
}

func tinyFloatArgs(p Proxy, caller int) string {
	return fmt.Sprintf(`{"write": [%q], "args": %s}`, attackersKey(p, caller), tinyFloats())
}

const storedValues = 10

func storeTinyFloats(ctx context.Context, t *Target) error {
	for i := range storedValues {
		answer, err := t.Do(ctx, t.Proxies[0], t.Token, http.MethodPut, "/v1/objects/"+attackersKey(t.Proxies[0], i), []byte(tinyFloats()))
		if err != nil {
			return err
		}
		if answer.Status != http.StatusOK {
			return fmt.Errorf("storing a value: %d %s", answer.Status, answer.Body)
		}
	}
	return nil
}

func tinyFloatValues(p Proxy, _ int) string {
	keys := make([]string, storedValues)
	for i := range keys {
		keys[i] = fmt.Sprintf("%q", attackersKey(p, i))
	}
	return `{"read": [` + strings.Join(keys, ",") + `]}`
}

// manyNames has an object whose names must all be compared, and white space, which
// has it parsed a second time.
func manyNames(p Proxy, caller int) string {
	var args strings.Builder
	for i := 0; args.Len() < object.MaxValueBytes-32; i++ {
		fmt.Fprintf(&args, `"%x":0,`, i)
	}
	return fmt.Sprintf(`{"write": [%q], "args": {%s "": 0}}`, attackersKey(p, caller), args.String())
}
