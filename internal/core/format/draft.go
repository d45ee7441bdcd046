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

// DraftAt is the draft that marks what this build stores in a cluster. It is empty while the
// cluster is at a released version, so that the way back stays open.
func DraftAt(c Cluster) string {
	if c.Required <= Released {
		return ""
	}
	return Draft()
}
