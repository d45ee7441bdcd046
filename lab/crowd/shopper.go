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
	"strconv"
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
	conn   net.Conn // nil while she has none
	in     *bufio.Reader
}

func newShopper(login *issuer.Key, number int) (*shopper, error) {
	token, err := rest.SignToken(login, strconv.Itoa(number))
	return &shopper{number: number, token: token}, err
}

// enter returns once she has read the prices at a proxy. After each failure she tells it, and pauses for about a second.
func (s *shopper) enter(ctx context.Context, proxy string, failed func(error)) error {
	for began := time.Now(); ; {
		err := s.readPrices(ctx, proxy)
		if err == nil || time.Since(began) > patience {
			return err
		}
		failed(err)
		if err := sleep(ctx, time.Second/2+rand.N(time.Second)); err != nil {
			return err
		}
	}
}

func (s *shopper) readPrices(ctx context.Context, proxy string) error {
	if s.conn == nil {
		if err := s.dial(ctx, proxy); err != nil {
			return err
		}
	}
	_, err := s.do(http.MethodGet, "/v1/objects/"+pricesKey, "")
	return err
}

func (s *shopper) dial(ctx context.Context, proxy string) (err error) {
	from := net.IPv4(127, byte(1+s.number>>16), byte(s.number>>8), byte(s.number))
	dialer := tls.Dialer{
		NetDialer: &net.Dialer{Timeout: stepTimeout, KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: from}},
		Config:    &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // the lab's own proxy; that saves the lab time, and the proxy none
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

// awaitEnd returns when the proxy has closed her idle connection.
func (s *shopper) awaitEnd() {
	_ = s.conn.SetDeadline(time.Now().Add(patience))
	_, _ = s.in.Peek(1)
	s.hangUp()
}

func (s *shopper) hangUp() {
	if s.conn != nil {
		_ = s.conn.Close()
		s.conn = nil
	}
}
