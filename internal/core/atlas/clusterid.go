package atlas

import (
	"crypto/sha256"
	"fmt"
)

// ClusterID is a digest of the founder's key, which stays in the atlas after that proxy has gone.
func (a *Atlas) ClusterID() string {
	if len(a.Proxies) == 0 {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(a.Proxies[0].PublicKey))
}
