//go:build !linux

package admit

import "net"

// hasHungUp is false, since only Linux tells that while there is unread input.
func hasHungUp(net.Conn) bool { return false }
