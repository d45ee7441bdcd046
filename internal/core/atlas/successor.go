package atlas

import (
	"errors"
	"fmt"
)

// ErrSuccessorAnswers refuses a return for good.
var ErrSuccessorAnswers = errors.New("the proxy that has replaced it is running")

// CheckReturn says why a join that names an outlived proxy can never be granted, or returns nil.
//
// A machine that was wiped and then rolled back runs on the disk of a proxy that its own next life has replaced.
// It may join again, as it could with an empty disk. Nothing shows that it is the same machine but its address,
// and any other must not lie in wait for a moment in which its successor is silent.
func (a *Atlas) CheckReturn(who *JoinRequest) error {
	if who.Outlived == 0 || a.HasKey(who.PublicKey) {
		return nil
	}
	outlived, successor := a.Proxy(who.Outlived), a.ProxyNamed(who.Name)
	switch {
	case outlived == nil || outlived.Name != who.Name || !outlived.Replaced:
		return errors.New("it has left, or an operator has removed it")
	case successor == nil || successor.State == Leaving:
		return errors.New("the proxy that replaced it has left too, or an operator has removed that")
	case successor.Addr != who.Addr:
		return fmt.Errorf("a proxy at another address, %s, has replaced it", successor.Addr)
	}
	return nil
}
