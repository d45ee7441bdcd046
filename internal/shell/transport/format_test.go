package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/shell/pki"
)

func TestNoLinkIsMadeIfEitherBuildIsTooOld(t *testing.T) {
	c := planCluster(t, "a", "a")
	victim := c.node(1)
	c.start(victim, c.atlas)
	config := must(pki.NewIdentity(c.node(2).key, c.atlas)).PeerConfig()
	for _, theirs := range []format.Version{format.Newest - 1, format.Newest + 1} {
		var answer hello
		_, _ = binary.Decode(intrude(t, victim, config, hello{theirs, theirs, wantLink, 0, 1}, messageFrom(2)), binary.BigEndian, &answer)
		if answer.Kind != sayRefused || answer.Required != format.Newest || victim.Stats().Received > 0 {
			t.Errorf("the answer to version %d is %+v", theirs, answer)
		}
	}
}

// A release has no draft, and must take a later build's names, which it cannot know.
func TestNoLinkIsMadeWithAnotherDraft(t *testing.T) {
	c := planCluster(t, "a", "a")
	victim := c.node(1)
	c.start(victim, c.atlas)
	config := must(pki.NewIdentity(c.node(2).key, c.atlas)).PeerConfig()
	config.NextProtos = []string{pki.PeerProtocol + "+other", pki.PeerProtocol}
	theirs := hello{format.Newest, format.Newest, wantLink, 0, 1}
	if format.Draft() == "" {
		conn := must(tls.Dial("tcp", victim.addr, config))
		defer func() { _ = conn.Close() }()
		c.node(2).kill() // so that the victim's own dialing does not cross this
		_ = binary.Write(conn, binary.BigEndian, theirs)
		eventually(t, "a release makes the link", func() bool { return len(victim.linksTo()) == 1 })
		return
	}
	var answer hello
	_, _ = binary.Decode(intrude(t, victim, config, theirs, messageFrom(2)), binary.BigEndian, &answer)
	if answer.Kind != sayRefused || victim.Stats().Received > 0 {
		t.Errorf("the answer is %+v", answer)
	}
}

func TestALinkEndsWhenTheClusterGoesBeyondThePeersBuild(t *testing.T) {
	c := planCluster(t, "a", "a")
	c.edit(func(a *atlas.Atlas) { a.Format = format.At(format.Newest - 1) })
	victim := c.node(1)
	c.start(victim, c.atlas)
	conn := must(tls.Dial("tcp", victim.addr, must(pki.NewIdentity(c.node(2).key, c.atlas)).PeerConfig()))
	defer func() { _ = conn.Close() }()
	c.node(2).kill() // so that the victim's own dialing does not cross this
	_ = conn.SetDeadline(time.Now().Add(timeout))
	_ = binary.Write(conn, binary.BigEndian, hello{format.Newest - 1, format.Newest - 1, wantLink, 0, 1})
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	eventually(t, "the old build is linked", func() bool { return len(victim.linksTo()) == 1 })

	c.edit(func(a *atlas.Atlas) { a.Format.Required = format.Newest })
	victim.SetAtlas(c.atlas)
	if links := victim.linksTo(); len(links) > 0 {
		t.Errorf("it still has links to %v", links)
	}
}

func TestAProxyIsToldThatItsBuildIsTooOld(t *testing.T) {
	c := planCluster(t, "a", "a")
	before := c.atlas
	c.edit(func(a *atlas.Atlas) { a.Format.Required = format.Newest + 1 })
	c.start(c.node(1), c.atlas)
	old, told := c.node(2), make(chan error, 1)
	old.Links = must(Start(Config{
		Identity: must(pki.NewIdentity(old.key, before)), Atlas: before, Listener: old.listener,
		Deliver: func([]Envelope) { t.Error("it has heard a message") }, Outdated: func(why error) { told <- why },
	}))
	select {
	case why := <-told:
		if !errors.Is(why, format.ErrTooOld) {
			t.Error(why)
		}
	case <-time.After(timeout):
		t.Error("it was not told")
	}
}

// On the data of version 2 this build acts as at version 3, so it must stay apart from a proxy that does not.
func TestNoLinkIsMadeWithAProxyThatKeepsToAnEarlierVersion(t *testing.T) {
	for _, peer := range []struct {
		required, newest format.Version
		want             helloKind
	}{
		{2, 2, sayRefused},
		{2, 3, sayRefused},
		{2, format.Newest, sayWelcome},
		{3, 3, sayWelcome}, // this proxy's disk is from before the rise
	} {
		c := planCluster(t, "a", "a")
		c.edit(func(a *atlas.Atlas) { a.Format = format.At(2) })
		victim := c.node(2)
		c.node(1).kill()
		c.start(victim, c.atlas)
		conn := must(tls.Dial("tcp", victim.addr, must(pki.NewIdentity(c.node(1).key, c.atlas)).PeerConfig()))
		_ = conn.SetDeadline(time.Now().Add(timeout))
		_ = binary.Write(conn, binary.BigEndian, hello{peer.required, peer.newest, wantLink, 0, 1})
		var answer hello
		_ = binary.Read(conn, binary.BigEndian, &answer)
		_ = conn.Close()
		// A higher version in the answer would make the earlier release exit, on every proxy that dials this one.
		if answer.Kind != peer.want || answer.Required != 2 {
			t.Errorf("the answer to %+v is %+v", peer, answer)
		}
	}
}

func TestABuildOfAnEarlierLayoutIsNotHeard(t *testing.T) {
	c := planCluster(t, "a", "a")
	victim := c.node(1)
	c.start(victim, c.atlas)
	for _, protocol := range []string{"fletch-peer/2", "fletch-join/2"} {
		config := must(pki.NewIdentity(c.node(2).key, c.atlas)).PeerConfig()
		config.NextProtos = []string{protocol}
		conn, err := tls.Dial("tcp", victim.addr, config)
		if err == nil {
			_ = conn.Close()
		}
		if !errors.Is(pki.ExplainHandshake(err), pki.ErrLayout) {
			t.Errorf("the handshake for %s ends with %v", protocol, err)
		}
	}
}
