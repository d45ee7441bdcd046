package scenario

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"promisecheck/rig"
)

// frozenMajority is bugs 67 and 103. A holder and two of its voters are frozen with all their clocks. Meanwhile a token is
// revoked, the shelf is recovered, and its object is written again. The three thaw while they are cut off.
func frozenMajority(r *Run) {
	c := r.start(withClocks(5, 3))
	_, on := c.byShelf(c.spread(3))
	leaked := c.token("leaked", `"scopes":["admin"]`)
	status := c.steadyStatus()
	shelf, three := c.loneMajority(status, on, func(s rig.Shelf, three []*rig.Proxy) bool { return slices.Contains(rig.Names(three), s.Holder) })
	holder, key := c.Named(shelf.Holder)[0], objects+on[shelf.ID][0]
	r.need(holder.Do("GET", key, "").Status == 200, "the holder does not serve its object")

	var thaws []func()
	for _, p := range three {
		thaws = append(thaws, p.Freeze(true))
		p.MayExit()
		p.Forget()
	}
	c.Cut(three...)
	r.sleep(12 * time.Second)
	c.revokeBesideStranded(shelf, leaked)
	code, said := c.Command(c.first(), "recover", fmt.Sprint(shelf.ID), "--accept-data-loss", "--json")
	r.need(r.Check("OPS-7", code == 0, "fletch recover exits with %d: %.300s", code, said), "the shelf was not recovered")
	code, said = c.Command(c.first(), "token", "revoke", "leaked", "--if-exists")
	r.need(r.Check("AUTH-11", code == 0, "after the recovery, fletch token revoke exits with %d: %.300s", code, said), "the revocation was not confirmed")

	var asking sync.WaitGroup
	for _, dated := range []bool{true, false} {
		for _, request := range []rig.Request{
			{Method: "GET", Path: key}, {Method: "PUT", Path: key, Body: "1"}, {Method: "GET", Path: "/v1/objects?values=true"},
			{Method: "GET", Path: key, Token: leaked}, {Method: "GET", Path: "/v1/tokens", Token: leaked},
		} {
			request.Headers = []string{"Fletch-Timeout: 3s"}
			if dated {
				request.Headers = append(request.Headers, fmt.Sprint("Fletch-Sent: ", time.Now().UnixMilli()))
			}
			promise := map[bool]string{false: "OPS-14", true: "AUTH-11"}[request.Token == leaked]
			asking.Go(func() { // it waits in the socket for the thaw
				reply := holder.Ask(request)
				r.Check(promise, reply.Status != 200, "the thawed %s answers %s %s %v with %v", holder, request.Method, request.Path, request.Headers, reply)
				r.Check("BRIEF-7", reply.Status != 200, "the thawed %s serves %v", holder, reply)
			})
		}
	}
	r.sleep(200 * time.Millisecond)
	for _, thaw := range thaws {
		thaw()
	}
	asking.Wait()
}

// revokeBesideStranded revokes the token "leaked", which must take effect without being confirmed.
func (c *cluster) revokeBesideStranded(stranded rig.Shelf, secret string) {
	r := c.run
	code, said := c.Command(c.first(), "token", "revoke", "leaked")
	r.Check("AUTH-11", code != 0 && strings.Contains(said, fmt.Sprint("shelf ", stranded.ID)),
		"while shelf %d is stranded, fletch token revoke exits with %d and says %.300q", stranded.ID, code, said)
	for _, p := range c.Members() {
		reply := as(p, secret, "GET", "/v1/caller", "")
		r.Check("AUTH-11", reply.Status == 401, "the revocation is unconfirmed, and %s answers its token with %v", p, reply)
	}
}

// inForce reports whether a revocation is confirmed, or lacks only stranded shelves. No proxy whose clock runs may then take the token.
func inForce(reply rig.Reply) bool {
	return reply.Status == 200 || reply.Status == 504 && strings.Contains(reply.Body, `"unreached_shelves"`)
}
