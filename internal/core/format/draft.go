package format

import (
	"errors"
	"fmt"
)

// Draft names this build's formats of the version that has yet to be released, or is empty if there
// is none. That version may change freely and needs no migration, because two drafts refuse each
// other's peers and data folders. A draft still works with releases, at the versions that they have.
//
// The name is a digest of the version's golden files, so nobody can forget to change it, and two
// branches never give one name to different formats.
func Draft() string {
	if Newest == Released {
		return ""
	}
	return goldenDigest
}

// SecondRelease is the name under which version 2 was released. That program takes its version for a draft, so it
// refuses any later peer, newcomer or data folder of version 2 that does not give this name.
const SecondRelease = "c6d4cf0a3fdd8817"

// ErrDraft says that two builds give one version different formats.
var ErrDraft = errors.New("the builds have different drafts of a cluster version that is not released")

// CheckPeer says why this build must not work with one that reads up to newest and has a draft, or returns nil.
// A release has no draft, and leaves this judgement to the other side.
func CheckPeer(newest Version, draft string) error {
	if Draft() != "" && newest > Released && draft != Draft() {
		return fmt.Errorf("%w: run the same build on every proxy", ErrDraft)
	}
	return nil
}

// DraftAt is the draft that marks what this build stores in a cluster. At a released version
// it is what that release wrote, so that the way back stays open.
func DraftAt(c Cluster) string {
	switch {
	case c.Required > Released:
		return Draft()
	case c.Required == 2:
		return SecondRelease
	}
	return ""
}
