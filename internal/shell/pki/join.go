package pki

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// ErrRefused marks a failure to join that asking again will not cure.
var ErrRefused = errors.New("refused")

// ErrOtherAuthority is an ErrRefused that holds for one seed alone, which may have missed the rotation that a join token is from.
var ErrOtherAuthority = fmt.Errorf("%w: that is not a proxy of the cluster that made the join token, or one of the two has missed a rotation of its certificate authority", ErrRefused)

const (
	joinTimeout     = 30 * time.Second
	maxJoinRequest  = 8 << 10
	maxJoinResponse = 256 << 20
)

// joinRequest and joinResponse are the two halves of the join exchange. They are JSON so
// that proxies of any two formats can tell each other that they differ. The
// joining proxy's key is the one with which it shook hands.
type joinRequest struct {
	Formats                 format.Range
	Token                   string
	Name, Region, Addr, URL string
	Draft                   string         `json:",omitempty" since:"2"` // no longer sent
	Outlived                object.ProxyID `json:",omitempty" since:"2"`
	NewestDraft             string         `json:",omitempty" since:"3"` // always format.ThirdRelease
	Names                   []string       `json:",omitempty" since:"4"` // format.Names
}

type joinResponse struct {
	Atlas []byte
	Error string
	Final bool
}

// Join asks the proxy at addr, once, to admit the owner of key, and returns an
// atlas with which NewIdentity succeeds. Asking again is safe, and worthwhile
// unless the error is ErrRefused.
func Join(ctx context.Context, addr, token string, key *Key, who atlas.JoinRequest) (*atlas.Atlas, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	config, err := joinConfig(token, key)
	if err != nil {
		return nil, err
	}
	answer, err := sendJoinRequest(ctx, addr, config, joinRequest{
		Formats: format.ThisBuild(), NewestDraft: format.ThirdRelease, Names: format.Names(),
		Token: token, Name: who.Name, Region: who.Region, Addr: who.Addr, URL: who.URL, Outlived: who.Outlived,
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("joining through %s: %w", addr, err)
	case answer.Final:
		return nil, fmt.Errorf("joining through %s: %w: %s", addr, ErrRefused, answer.Error)
	case answer.Error != "":
		return nil, fmt.Errorf("joining through %s: %s", addr, answer.Error)
	}
	m, _, err := wire.Decode(answer.Atlas)
	if err != nil {
		return nil, fmt.Errorf("joining through %s: %w", addr, err)
	}
	if a, ok := m.(*atlas.Atlas); ok && pinned(a, key.public) != nil {
		return a, nil
	}
	return nil, fmt.Errorf("joining through %s: the answer is no atlas with this proxy in it", addr)
}

func sendJoinRequest(ctx context.Context, addr string, config *tls.Config, p joinRequest) (answer joinResponse, err error) {
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return answer, ExplainHandshake(err)
	}
	hangUp := func() { _ = conn.Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	if err := json.NewEncoder(conn).Encode(p); err != nil {
		return answer, err
	}
	err = json.NewDecoder(io.LimitReader(conn, maxJoinResponse)).Decode(&answer)
	return answer, err
}

func joinConfig(token string, key *Key) (*tls.Config, error) {
	pin, ok := pinOf(token)
	if !ok {
		return nil, fmt.Errorf("%w: that is not a join token, which starts with %q", ErrRefused, joinPrefix)
	}
	template := &x509.Certificate{NotBefore: dawn, NotAfter: forever}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.private.Public(), key.private)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		NextProtos:         []string{JoinProtocol},
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key.private}},
		InsecureSkipVerify: true, // the pin stands in for names and dates
		VerifyConnection:   func(s tls.ConnectionState) error { return checkPin(s.PeerCertificates, pin) },
	}, nil
}

func checkPin(chain []*x509.Certificate, pin string) error {
	at := slices.IndexFunc(chain, func(c *x509.Certificate) bool { return Fingerprint(c.Raw) == pin })
	switch {
	case at < 0:
		return ErrOtherAuthority
	case !certifiedBy(chain[at].Raw, chain):
		return errors.New("it has no certificate from the join token's authority, perhaps because it has just joined itself")
	}
	return nil
}

// Admit runs the command that admits a joining proxy whose token seems good, and
// returns an atlas in which that has taken effect. It must spare a proxy that has joined after the version since.
type Admit func(ctx context.Context, join atlas.Command, since atlas.Version) (*atlas.Atlas, error)

// ServeJoin is the other half of Join, on a connection that has negotiated
// JoinProtocol. The caller's deadline bounds the wait for the join request. The
// error says why the joining proxy was not admitted, and never includes its token.
//
// The atlas must be from before the handshake, which the joiner was alive to hear. By the time
// that its request arrives it may have crashed, and another proxy may have its name.
// Unless it is complete, it may lack a new token, so the joiner is left to ask again, or elsewhere.
func ServeJoin(ctx context.Context, conn *tls.Conn, a *atlas.Atlas, complete bool, now object.Millis, admit Admit) error {
	var p joinRequest
	if err := json.NewDecoder(io.LimitReader(conn, maxJoinRequest)).Decode(&p); err != nil {
		return errors.New("no join request could be read")
	}
	if err := p.check(a, now); errors.Is(err, ErrUnknownToken) && !complete {
		return respond(conn, joinResponse{Error: "it does not know the join token, but its atlas may be old"})
	} else if err != nil {
		return respond(conn, joinResponse{Error: err.Error(), Final: true})
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if err := conn.SetDeadline(time.Now().Add(joinTimeout)); err != nil {
		return err
	}
	key := conn.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo
	who := &atlas.JoinRequest{Name: p.Name, Region: p.Region, Addr: p.Addr, URL: p.URL, PublicKey: key, Formats: p.Formats, Outlived: p.Outlived}
	if err := a.Roster().CheckReturn(who); err != nil {
		return respond(conn, joinResponse{Error: err.Error(), Final: complete})
	}
	next, err := admit(ctx, atlas.Command{Join: who, By: Hash(p.Token)}, a.Version)
	if err != nil {
		return respond(conn, joinResponse{Error: err.Error(), Final: errors.Is(err, atlas.ErrSuccessorAnswers)})
	}
	if self := pinned(next, key); self == nil || self.State == atlas.Removed {
		return respond(conn, joinResponse{Error: "this key's proxy was removed: empty its data folder to join afresh", Final: true})
	}
	return respond(conn, joinResponse{Atlas: wire.Append(nil, next)})
}

func (p *joinRequest) check(a *atlas.Atlas, now object.Millis) error {
	token, err := Authenticate(a, p.Token, now)
	switch {
	case err != nil:
		return err
	case token.Scopes&atlas.ScopeJoin == 0:
		return errors.New("that is a client's token, not a join token")
	case p.Name == "" || p.Region == "":
		return errors.New("a proxy needs a name and a region")
	}
	if _, _, err := net.SplitHostPort(p.Addr); err != nil {
		return fmt.Errorf("the joining proxy's peer address: %w", err)
	}
	return cmp.Or(p.Formats.Check(a.Format.Lifted()), format.CheckPeer(p.Formats.Newest, p.Names...))
}

func respond(conn net.Conn, r joinResponse) error {
	err := json.NewEncoder(conn).Encode(r)
	if r.Error != "" {
		return errors.New(r.Error)
	}
	return err
}
