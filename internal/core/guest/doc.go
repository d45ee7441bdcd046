// Package guest runs a call on the shelf of its hot objects, its host, while its other objects stay at home.
//
// A visit moves a cart to a sale and back, which is most of the work of the sale's holder. A guest brings only the
// cart's value. The host keeps nothing of it but the reply, and runs a round's guests on all its spare processors.
//
// # The steps
//
//  1. The home has searched the call's receipts. It pins the call's objects, and logs them in a party,
//     under the next number of its lane to the host. Once that commits, it sends the calls and the values (home.go).
//  2. The host runs each call at once, or declines it. One entry has the writes to its own objects, and the replies.
//     These leave when it commits (host.go).
//  3. The home answers the clients, and logs the values, receipts and follow-ups. That unpins the objects.
//     A call that was declined goes on as if it had just arrived, and visits the host.
//  4. The home's later messages say which replies it has committed, and the host drops those.
//
// # Why it is safe
//
// A call takes effect at its host's entry. From before that until its reply is in the home's draft, nothing changes or moves
// a pinned object, and nothing reads it until the reply has committed. So the call sees current values, and nobody can
// tell that its writes reach two logs at different times.
//
// It runs once. A number is served once: the host keeps its answer, repeats that, and later remembers that it was collected.
// No copy of the request passes the pin, and afterwards a copy finds the receipt.
//
// A client may be answered before the home has stored anything, since the reply is in the host's log until it is in the
// home's, and any leader of the home stores the same. So a pin never times out. A new leader has lost the calls, and
// recalls its parties: the host declines them, unless it has served them. A leader takes no reply
// to a number that it has not seen commit, since a later leader may have used that for other calls.
//
// A swamped host starts a batch of calls in one round, and takes its results in the next. Until then it has no effect,
// and it runs again unless its objects, and all else that admitted its calls, are as they were (runner.current).
//
// Nothing deadlocks, since a host waits for no object: it declines a call that lacks one.
// A call that finds keys as it runs brings those that an earlier run has found, and is declined unless it finds just the same.
//
// # What else must hold
//
// Old disks. Both messages carry the mark of their sender's commit, which the receiver logs before it acts, as for
// a parcel (witness/neighbours.go). A client's answer has the host's mark, and waits for that one's witnesses.
//
// Backups. Both carry their sender's last marker, which the receiver logs first. So only one case is left: a party is
// served before its host's marker, and back after its home's. The home's part of the cut therefore waits for the parties that
// were out at its marker, and takes the objects of such a party as they are once it is back (backup/part.go).
//
// Feeds. The host publishes all of a call's writes, so they make one record, on the same side of a cut as the call.
//
// Retirement. A sealed host declines, and retires only once its replies have been collected. So a party that is
// still out has not run. A sealed home sends no more, and keeps its pinned objects until they are back.
//
// Recovery. A home that fences its lost host puts the pinned objects into a parcel for it, which is never sent. The recovery
// revives and reports them like any that were on their way there. Whichever of the two is lost, the plan
// applies the replies that the host's log still has (shelf.Supersede). So does a salvage.
//
// Limits. A reply cannot be refused, so its size is bounded, and a home sends a guest only while it has room for all that
// may come back. A call that kills its host is sent to two leaders at most, and a follow-up runs under the host's guard.
//
// spec/guests.pml checks all this but the feeds and the limits.
package guest
