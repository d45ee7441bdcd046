// The race detector would slow the key exchange that is timed here, and not the proxy's.

//go:build linux && !race

package e2e

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/tls"
	"testing"
	"time"
)

// leastExchange is the least time in which this machine does a server's half of a key exchange.
func leastExchange(t *testing.T, curve ecdh.Curve) time.Duration {
	theirs, err := curve.GenerateKey(rand.Reader)
	check(t, err)
	least := time.Hour
	for range 100 {
		began := time.Now()
		ours, err := curve.GenerateKey(rand.Reader)
		check(t, err)
		_, err = ours.ECDH(theirs.PublicKey())
		check(t, err)
		least = min(least, time.Since(began))
	}
	return least
}

// Each hello that is answered has cost at least a key exchange, so a share of the cores allows only so many.
// A busy machine answers fewer, and on a slow one each costs more.
func TestAProxyAnswersNoMoreHellosThanItsShareCanPayFor(t *testing.T) {
	curves := map[tls.CurveID]ecdh.Curve{tls.CurveP521: ecdh.P521(), tls.X25519: ecdh.X25519()}
	for name, c := range map[string]struct {
		curve   tls.CurveID
		atPeers bool
		machine int
		share   float64 // in cores, by docs/security.md
		answers int64
	}{
		"peer port":           {tls.CurveP521, true, 2, 0.25, 200},
		"dear curve":          {tls.CurveP521, false, 2, 0.5, 400},
		"dear curve on four":  {tls.CurveP521, false, 4, 2, 1000},
		"usual curve":         {tls.X25519, false, 3, 4. / 3, 1000},
		"usual curve on four": {tls.X25519, false, 4, 2, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			hello, each := clientHello(t, c.curve), leastExchange(t, curves[c.curve])
			flood := countedFlood{secure: !c.atPeers, machine: c.machine, send: func(ctx context.Context, victim floodTarget) int64 {
				if c.atPeers {
					return repeatHello(ctx, victim, victim.peers, hello)
				}
				return repeatHello(ctx, victim, victim.clients, hello)
			}}
			answered, elapsed := flood.outlast(t, c.answers, 0)
			const burst = 100 * time.Millisecond
			work, allowed := time.Duration(answered)*min(each, leastExchange(t, curves[c.curve])), time.Duration(c.share*float64(elapsed+burst))
			if work > allowed {
				t.Fatalf("%d hellos were answered in %v. That took at least %v, and the share allows %v", answered, elapsed, work, allowed)
			}
			t.Logf("%d hellos took at least %v of the %v that the share allows", answered, work, allowed)
		})
	}
}
