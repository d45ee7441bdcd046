package atlas

import (
	"cmp"
	"fmt"

	"github.com/halden-market/fletch/internal/core/format"
)

// requireFormat is the first step in raising the cluster version. See controller/upgrade.go.
func (a editor) requireFormat(v format.Version) error {
	if v < a.Format.Required {
		return fmt.Errorf("the cluster has gone on to version %d, and its version never falls", a.Format.Required)
	}
	if v > a.Format.Required {
		a.Format.Required = v
		a.FormatRequiredIn = a.Version
	}
	return nil
}

func (who *JoinRequest) formats() format.Range { return cmp.Or(who.Formats, format.ThisBuild()) }

// join admits a proxy whose build can run in the cluster. Any other would remove the earlier
// proxy of its name for nothing, and would hold up a version that is rising.
func (a editor) join(who *JoinRequest) error {
	if err := who.formats().Check(a.Format); err != nil {
		return err
	}
	if err := a.Roster().CheckReturn(who); err != nil {
		return err
	}
	if earlier := a.ProxyNamed(who.Name); earlier != nil && !a.Roster().HasKey(who.PublicKey) {
		if err := a.checkDispensable(earlier); err != nil {
			return err
		}
	}
	a.admit(who)
	return nil
}
