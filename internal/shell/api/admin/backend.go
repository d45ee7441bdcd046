// Package admin carries out an operator's commands, and reports on the cluster, whichever protocol has carried the request.
//
// It promises that a command is checked before it reaches the atlas, that one with an ID takes effect once however
// often or late it arrives, and that its account for the log holds no secret. Its caller checks the token's scope:
// Status and Where are also for other clients, and all else is for admins alone.
package admin

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

// Backend adds what the handlers need of a running proxy, on the same terms.
type Backend interface {
	operations.Backend
	// Where is node.Node.Locate.
	Where(key object.Key, timeout time.Duration) node.Location
	FollowUps(q node.FollowUpQuery, timeout time.Duration) node.FollowUpPage
	DropFollowUps(choice node.FollowUpChoice, timeout time.Duration) node.Dropped
	Outcome(id object.OpID, first object.Key, timeout time.Duration) node.Answer
	// LastVersion is that of node.Node.
	LastVersion(key object.Key, timeout time.Duration) (_ object.Version, known bool)
	// CommandSince is Command for a request that may be as old as an earlier version of the atlas.
	CommandSince(c atlas.Command, since atlas.Version, timeout time.Duration) node.CommandResult
	// NewestAtlas succeeds once Atlas has every version that was agreed before the call.
	NewestAtlas(timeout time.Duration) node.CommandResult
	RecoverAtlas(stopped []string, by []byte, asked, timeout time.Duration) node.CommandResult
	CheckToken(hash []byte, timeout time.Duration) node.CommandResult
	ConfirmDisk() []object.ShelfID
	// Part is nil if this proxy has none.
	Part(cut atlas.Version, shelf object.ShelfID) *backup.Part
	Restore(id string, objects []node.Restored, timeout time.Duration) node.Answer
	// Status is nil if the atlas's leader could not be reached.
	Status(timeout time.Duration) *atlas.ClusterStatus
	Parents() map[object.ProxyID]object.ProxyID
	// AskReplicas is diagnosis.Ask. It returns within a few seconds.
	AskReplicas(proxies []object.ProxyID) map[object.ProxyID][]node.ReplicaState
	// Diverts is that of the core's last output. It is called as often as Atlas.
	Diverts() bool
	// Freshness says how far all later results of Atlas can be trusted.
	Freshness() node.Freshness
}
