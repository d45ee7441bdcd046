package agent

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"sync"
	"time"
)

// Link is a runner's connection to an agent. It connects again when it has
// to, so an agent may start late, be cut off, or restart.
type Link struct {
	Name string
	dial func(context.Context) (net.Conn, error)

	mu     sync.Mutex
	client *rpc.Client
}

// Pipe links to a server in the same process.
func Pipe(server *rpc.Server) *Link {
	return &Link{Name: "this machine", dial: func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go server.ServeConn(far)
		return near, nil
	}}
}

// Dial links to an agent at an address. It connects when first used.
func Dial(addr string, secret *Secret) *Link {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: 10 * time.Second}, Config: secret.config}
	return &Link{Name: addr, dial: func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", addr) }}
}

// answerWithin is how long an agent may be silent before the link is renewed.
const answerWithin = 20 * time.Second

// Call makes one call, such as "Host.Do".
func Call[Reply any](ctx context.Context, l *Link, method string, args any) (Reply, error) {
	var none Reply
	client, err := l.connect(ctx)
	if err != nil {
		return none, fmt.Errorf("%s: %w", l.Name, err)
	}
	reply, done := new(Reply), make(chan error, 1)
	go func() { done <- client.Call(method, args, reply) }()
	select {
	case err = <-done:
	case <-ctx.Done():
		return none, fmt.Errorf("%s: %w", l.Name, context.Cause(ctx))
	case <-time.After(answerWithin):
		err = fmt.Errorf("no answer to %s", method)
	}
	if err == nil {
		return *reply, nil
	}
	if !Refused(err) {
		l.drop(client)
	}
	return none, fmt.Errorf("%s: %w", l.Name, err)
}

// Refused tells an agent's own error from a failure to reach it.
func Refused(err error) bool { return errors.As(err, new(rpc.ServerError)) }

// Retry repeats a call that is safe to repeat, until the agent has answered or
// has been out of reach for some time.
func Retry[Reply any](ctx context.Context, l *Link, waitLimit time.Duration, method string, args any) (Reply, error) {
	for start := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		reply, err := Call[Reply](ctx, l, method, args)
		if err == nil || Refused(err) || ctx.Err() != nil || time.Since(start) > waitLimit {
			return reply, err
		}
	}
}

func (l *Link) connect(ctx context.Context) (*rpc.Client, error) {
	l.mu.Lock()
	client := l.client
	l.mu.Unlock()
	if client != nil {
		return client, nil
	}
	conn, err := l.dial(ctx)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.client == nil {
		l.client = rpc.NewClient(conn)
	} else {
		_ = conn.Close()
	}
	return l.client, nil
}

func (l *Link) drop(client *rpc.Client) {
	l.mu.Lock()
	if l.client == client {
		l.client = nil
	}
	l.mu.Unlock()
	_ = client.Close()
}

// Secret lets the machines of a run recognise each other. They all derive one key
// from it, and speak mutual TLS only with holders of that key.
type Secret struct{ config *tls.Config }

// MinSecretBytes is the length of the shortest secret.
const MinSecretBytes = 16

// NewSecret derives the key.
func NewSecret(secret string) (*Secret, error) {
	if len(secret) < MinSecretBytes {
		return nil, fmt.Errorf("the secret needs at least %d random characters", MinSecretBytes)
	}
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "fletch-lab agent", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	public := key.Public().(ed25519.PublicKey)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, key)
	if err != nil {
		return nil, err
	}
	return &Secret{&tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:   tls.RequireAnyClientCert,
		// There is no chain to verify. The peer's key is compared instead.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !public.Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("the other machine has another secret")
			}
			return nil
		},
	}}, nil
}

// Listen accepts connections from holders of the secret.
func (s *Secret) Listen(addr string) (net.Listener, error) { return tls.Listen("tcp", addr, s.config) }
