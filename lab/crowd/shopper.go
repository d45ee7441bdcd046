package crowd

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/rest"
)

const (
	// stepTimeout is the time for a connection with its handshake, and for each answer.
	stepTimeout = 10 * time.Second
	// patience is how long a shopper keeps trying to get in.
	patience = time.Minute
)

// shopper is one user with one connection. One goroutine at a time may use her.
type shopper struct {
	number int // her {sub}, which also gives her address
	token  string
	// opening is the path that she asks for first.
	opening string
	conn    net.Conn // nil while she has none
	in      *bufio.Reader
}

func newShopper(login *issuer.Key, number int) (*shopper, error) {
	token, err := rest.SignToken(login, strconv.Itoa(number))
	return &shopper{number: number, token: token, opening: "/v1/objects/" + pricesKey}, err
}

// enter returns once a proxy has answered her opening. After each failure she tells it, and pauses for about a second.
func (s *shopper) enter(ctx context.Context, proxy string, failed func(error)) error {
	for began := time.Now(); ; {
		err := s.open(ctx, proxy)
		if err == nil || time.Since(began) > patience {
			return err
		}
		failed(err)
		if err := sleep(ctx, time.Second/2+rand.N(time.Second)); err != nil {
			return err
		}
	}
}

func (s *shopper) open(ctx context.Context, proxy string) error {
	if s.conn == nil {
		if err := s.dial(ctx, proxy); err != nil {
			return err
		}
	}
	_, err := s.do(http.MethodGet, s.opening, "")
	return err
}

func (s *shopper) dial(ctx context.Context, proxy string) (err error) {
	dialer := tls.Dialer{
		NetDialer: &net.Dialer{Timeout: stepTimeout, KeepAlive: -1},
		Config:    &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // the lab's own proxy; that saves the lab time, and the proxy none
	}
	if strings.HasPrefix(proxy, "127.") { // only then has she addresses to choose from
		dialer.NetDialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, byte(1+s.number>>16%254), byte(s.number>>8), byte(s.number))}
	}
	if s.conn, err = dialer.DialContext(ctx, "tcp", proxy); err == nil {
		s.in = bufio.NewReader(s.conn)
	}
	return err
}

// ask sends a request, and returns the head of its answer.
func (s *shopper) ask(method, path, body string) (*http.Response, error) {
	if s.conn == nil {
		return nil, net.ErrClosed
	}
	_ = s.conn.SetDeadline(time.Now().Add(stepTimeout))
	const request = "%s %s HTTP/1.1\r\nHost: fletch\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
	if _, err := fmt.Fprintf(s.conn, request, method, path, s.token, len(body), body); err != nil {
		return nil, err
	}
	return http.ReadResponse(s.in, nil)
}

// statusError is an answer other than 200.
type statusError int

func (e statusError) Error() string { return fmt.Sprint("status ", int(e)) }

// do returns the body of a successful answer. She keeps her connection if it can still be used, as a browser would.
func (s *shopper) do(method, path, body string) ([]byte, error) {
	response, err := s.ask(method, path, body)
	if err != nil {
		s.hangUp()
		return nil, err
	}
	answer, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil || response.Close {
		s.hangUp()
	}
	if err == nil && response.StatusCode != http.StatusOK {
		err = statusError(response.StatusCode)
	}
	return answer, err
}

// rest leaves her connection idle for a while, unless that or the context ends first. It reports whether she still has it.
func (s *shopper) rest(ctx context.Context, length time.Duration) (connected bool) {
	conn, interrupted := s.conn, make(chan struct{})
	_ = conn.SetDeadline(time.Now().Add(length))
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()); close(interrupted) })
	if _, err := s.in.Peek(1); !errors.Is(err, os.ErrDeadlineExceeded) {
		s.hangUp()
	}
	if !stop() {
		<-interrupted // or it could cut her next request short
	}
	return s.conn != nil
}

func (s *shopper) hangUp() {
	if s.conn != nil {
		_ = s.conn.Close()
		s.conn = nil
	}
}
