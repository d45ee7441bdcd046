package idle

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// perCrowd is the most connections of one process and one source address, which
// is within the usual limits on both open files and ports.
const perCrowd = 10_000

// order tells a crowd which connections to open.
type order struct {
	From, To    string
	Authority   []byte
	Token       string
	Connections int
	Watch       bool
}

// Crowd is the main function of a process that holds connections for Measure. It
// opens them, says so, and keeps them until its input ends.
func Crowd(ctx context.Context, in io.Reader, out io.Writer) error {
	var o order
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(o.Authority)
	dialer := &tls.Dialer{
		NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(o.From)}, Control: sharePorts},
		Config:    &tls.Config{RootCAs: roots},
	}
	conns := make([]net.Conn, o.Connections)
	defer func() {
		for _, c := range conns {
			if c != nil {
				_ = c.Close()
			}
		}
	}()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for i := range conns {
		group.Go(func() (err error) {
			if conns[i], err = dialer.DialContext(ctx, "tcp", o.To); err != nil {
				return err
			}
			return browse(conns[i], o)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintln(out, "open")
	_, err := io.Copy(io.Discard, in)
	return err
}

// sharePorts has Linux choose the source port when it connects. One that it chose
// when binding the source address would be lost to every other destination.
func sharePorts(_, _ string, raw syscall.RawConn) (err error) {
	const bindAddressNoPort = 24 // IP_BIND_ADDRESS_NO_PORT
	if runtime.GOOS != "linux" {
		return nil
	}
	set := func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, bindAddressNoPort, 1) }
	if failed := raw.Control(set); failed != nil {
		return failed
	}
	return err
}

// browse makes one real request, as a shopper has before falling silent.
func browse(c net.Conn, o order) error {
	path := "/v1/objects/" + pricesKey
	if o.Watch {
		path = "/v1/watch?key=" + pricesKey + "&key=absent"
	}
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", path, o.To, o.Token)
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("a shopper's first read got %s", resp.Status)
	}
	if o.Watch {
		return nil // the socket has room for hours of heartbeats
	}
	return resp.Body.Close()
}

// gather starts as many crowds as the order takes, one after another, each from
// its own loopback address. They end with the context, or with this process.
func gather(ctx context.Context, running *sync.WaitGroup, argv []string, all order) error {
	for i := 0; i*perCrowd < all.Connections; i++ {
		part := all
		part.From = fmt.Sprintf("127.0.0.%d", i+1)
		part.Connections = min(perCrowd, all.Connections-i*perCrowd)
		if err := startCrowd(ctx, running, argv, part); err != nil {
			return fmt.Errorf("opening connections from %s: %w", part.From, err)
		}
	}
	return nil
}

func startCrowd(ctx context.Context, running *sync.WaitGroup, argv []string, o order) error {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return err
	}
	defer running.Go(func() { _ = cmd.Wait() })
	if err := json.NewEncoder(in).Encode(o); err != nil {
		return err
	}
	_, err := bufio.NewReader(out).ReadString('\n')
	return err
}
