package format

import (
	"errors"
	"fmt"
	"slices"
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

// These are the names under which versions 2 and 3 were released. Each of those programs takes its version for
// a draft, so it marks its folders with that name, and refuses any later peer, newcomer or folder that does not give it.
const (
	SecondRelease = "c6d4cf0a3fdd8817"
	ThirdRelease  = "914963569d68a05f"
)

// Names lists the names of formats that this build gives to its peers, the newest first.
func Names() []string {
	if Draft() == "" {
		return []string{ThirdRelease}
	}
	return []string{Draft(), ThirdRelease}
}

// ErrDraft says that two builds give one version different formats.
var ErrDraft = errors.New("the builds have different drafts of a cluster version that is not released")

// CheckPeer says why this build must not work with one that reads up to newest and gives these names, or returns nil.
// A release has no draft, and leaves this judgement to the other side.
func CheckPeer(newest Version, names ...string) error {
	if Draft() != "" && newest > Released && !slices.Contains(names, Draft()) {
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
	case c.Required == 3:
		return ThirdRelease
	case c.Required == 2:
		return SecondRelease
	}
	return ""
}
