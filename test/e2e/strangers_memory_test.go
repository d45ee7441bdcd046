//go:build slow

package e2e

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	byteorder "encoding/binary"
	"encoding/hex"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// recordSealer makes the records that a TLS 1.3 client would send after its handshake.
type recordSealer struct {
	aead cipher.AEAD
	iv   []byte
	sent uint64
}

// Write takes crypto/tls's key log.
func (s *recordSealer) Write(line []byte) (int, error) {
	if fields := strings.Fields(string(line)); fields[0] == "CLIENT_TRAFFIC_SECRET_0" {
		secret, _ := hex.DecodeString(fields[2])
		expand := func(label string, size int) []byte {
			info := append(append([]byte{0, byte(size), byte(6 + len(label))}, "tls13 "+label...), 0)
			out, _ := hkdf.Expand(sha256.New, secret, string(info), size)
			return out
		}
		block, _ := aes.NewCipher(expand("key", 16))
		s.aead, _ = cipher.NewGCM(block)
		s.iv = expand("iv", 12)
	}
	return len(line), nil
}

// handshakeRecord seals a piece of a handshake message.
func (s *recordSealer) handshakeRecord(piece []byte) []byte {
	nonce := slices.Clone(s.iv)
	byteorder.BigEndian.PutUint64(nonce[4:], byteorder.BigEndian.Uint64(nonce[4:])^s.sent)
	s.sent++
	header := byteorder.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(piece)+1+s.aead.Overhead()))
	return s.aead.Seal(slices.Clone(header), nonce, append(slices.Clip(piece), 22), header)
}

// hoardAtClientPort shakes hands, begins a handshake message of 256 KiB, sends all but its end, and then sends a byte
// every five seconds until stop is closed. It never makes a request, and shows no token.
func hoardAtClientPort(addr string, held *atomic.Int64, begun func(), stop <-chan struct{}) {
	begun = sync.OnceFunc(begun)
	defer begun()
	raw, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer func() { _ = raw.Close() }()
	_ = raw.(*net.TCPConn).SetWriteBuffer(16 << 10) // so that the writes keep step with the proxy's reads
	sealer := new(recordSealer)
	secure := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, KeyLogWriter: sealer, CurvePreferences: []tls.CurveID{tls.X25519}})
	if secure.Handshake() != nil || secure.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		return
	}
	piece := make([]byte, 16<<10)
	copy(piece, []byte{11, 4, 0, 0}) // a certificate of 0x040000 bytes
	for range 16 {
		if _, err := raw.Write(sealer.handshakeRecord(piece)); err != nil {
			return
		}
	}
	held.Add(1)
	defer held.Add(-1)
	begun()
	for _, next := range sealer.handshakeRecord(piece[:1000]) {
		if _, err := raw.Write([]byte{next}); err != nil {
			return
		}
		select {
		case <-stop:
			return
		case <-time.After(5 * time.Second):
		}
	}
}

// A proxy with 512 MiB has room for 4,096 connections. A stranger opens 3,500.
func TestStrangersConnectionsKeepAProxyWithinItsMemory(t *testing.T) {
	const budget, connections = 512 << 20, 3500
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, FirstPort: firstTestPort(), TLS: true, Args: []string{"--memory", "512MiB"}})
	victim := c.Process("osaka-1")
	var held atomic.Int64
	var strangers sync.WaitGroup
	stop, turns, began := make(chan struct{}), make(chan struct{}, 16), time.Now()
	defer strangers.Wait()
	defer close(stop)
	var most int64
	for n := 0; n < connections && time.Since(began) < longestWait; n++ {
		turns <- struct{}{}
		strangers.Go(func() { hoardAtClientPort(strings.TrimPrefix(victim.URL, "https://"), &held, func() { <-turns }, stop) })
		if n%50 == 0 {
			most = max(most, victim.Usage().RSS)
		}
	}
	for range 12 { // longer than any of the limits for a connection without a token
		time.Sleep(2 * time.Second)
		most = max(most, victim.Usage().RSS)
	}
	t.Logf("after %v, %d connections that have made no request are still open", time.Since(began).Round(time.Second), held.Load())
	if most > budget {
		t.Errorf("with --memory 512MiB the proxy took %d MiB, and has %d MiB now", most>>20, victim.Usage().RSS>>20)
	}
}

// hoardAtPeerPort shakes hands as a joining proxy would, with a key of its own, and sends so many records of a handshake message of 256 KiB.
func hoardAtPeerPort(addr string, own tls.Certificate, records int) net.Conn {
	raw, err := net.Dial("tcp", addr)
	if err != nil {
		return nil
	}
	_ = raw.SetDeadline(time.Now().Add(10 * time.Second))
	sealer := new(recordSealer)
	secure := tls.Client(raw, &tls.Config{
		InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, KeyLogWriter: sealer, CurvePreferences: []tls.CurveID{tls.X25519},
		Certificates: []tls.Certificate{own}, NextProtos: []string{pki.JoinProtocol},
	})
	if secure.Handshake() != nil || secure.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		_ = raw.Close()
		return nil
	}
	piece := make([]byte, 16<<10)
	copy(piece, []byte{11, 4, 0, 0})
	for range records {
		_, _ = raw.Write(sealer.handshakeRecord(piece))
	}
	return raw
}

// The peer port takes 1,024 connections that have proved nothing. With 512 MiB a proxy has 192 MiB that are not
// shared out, and the test asks that those connections take no more than all of that.
func TestStrangersAtThePeerPortKeepAProxyWithinItsMemory(t *testing.T) { crowdThePeerPort(t, 16) }

// The control for the test above.
func TestQuietStrangersAtThePeerPortKeepAProxyWithinItsMemory(t *testing.T) {
	crowdThePeerPort(t, 0)
}

func crowdThePeerPort(t *testing.T, records int) {
	const connections, rounds = 1000, 3
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, FirstPort: firstTestPort(), Args: []string{"--memory", "512MiB"}})
	victim := c.Process("osaka-1")
	public, private, err := ed25519.GenerateKey(rand.Reader)
	check(t, err)
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	check(t, err)
	before, most, shaken := victim.Usage().RSS, int64(0), 0
	for range rounds {
		conns, turns := make([]net.Conn, connections), make(chan struct{}, 16)
		var strangers sync.WaitGroup
		for i := range conns {
			turns <- struct{}{}
			strangers.Go(func() {
				conns[i] = hoardAtPeerPort(victim.PeerAddr(), tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, records)
				<-turns
			})
		}
		strangers.Wait()
		time.Sleep(time.Second)
		most = max(most, victim.Usage().RSS)
		for _, conn := range conns {
			if conn != nil {
				shaken++
				_ = conn.Close()
			}
		}
	}
	t.Logf("%d strangers shook hands, and the proxy went from %d to %d MiB", shaken, before>>20, most>>20)
	if shaken < connections*rounds/2 {
		t.Fatal("too few got that far to show anything")
	}
	if most-before > 192<<20 {
		t.Errorf("with --memory 512MiB, strangers at the peer port took %d MiB", (most-before)>>20)
	}
}
