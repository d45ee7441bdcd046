package e2e

import (
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// The network delays the request of a joiner, which crashes. Its successor has the same name and a new disk.
func TestALateJoinOfACrashedProxySparesItsSuccessor(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	admin := c.at("osaka-1")
	token, err := admin.CreateJoinToken(within(t), time.Hour)
	check(t, err)
	key, err := pki.NewKey()
	check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer func() { _ = listener.Close() }()
	alive, crash := context.WithCancel(within(t))
	defer crash()
	go func() {
		_, _ = pki.Join(alive, listener.Addr().String(), token.Secret, key, atlas.JoinRequest{Name: "tokyo-2", Region: "tokyo", Addr: "127.0.0.1:1"})
	}()
	joiner, err := listener.Accept()
	check(t, err)
	defer func() { _ = joiner.Close() }()
	osaka := c.Process("osaka-1")
	seed, err := net.Dial("tcp", net.JoinHostPort(osaka.Host, strconv.Itoa(osaka.PeerPort)))
	check(t, err)
	defer func() { _ = seed.Close() }()

	_, err = seed.Write(readTLSRecord(t, joiner)) // the hello
	check(t, err)
	answered := make(chan struct{})
	go func() {
		_, _ = io.Copy(joiner, seed)
		_, _ = io.Copy(io.Discard, seed)
		close(answered)
	}()
	var delayed []byte
	for range 5 { // a change of cipher, the certificate, its proof, the handshake's end, and the request
		delayed = append(delayed, readTLSRecord(t, joiner)...)
	}
	crash()

	_, err = c.Join("tokyo")
	check(t, err)
	var successor uint32
	eventually(t, func() error {
		if successor = c.idOf("tokyo-2"); successor == 0 {
			return errors.New("tokyo-2 has not joined")
		}
		return nil
	})
	_, _ = seed.Write(delayed) // on a very slow machine the seed has given up
	<-answered
	time.Sleep(2 * time.Second)
	if id := c.idOf("tokyo-2"); id != successor {
		t.Errorf("the dead joiner is now proxy %d, and has put out proxy %d", id, successor)
	}
}

func readTLSRecord(t *testing.T, from io.Reader) []byte {
	header := make([]byte, 5)
	_, err := io.ReadFull(from, header)
	check(t, err)
	body := make([]byte, int(header[3])<<8|int(header[4]))
	_, err = io.ReadFull(from, body)
	check(t, err)
	return append(header, body...)
}
