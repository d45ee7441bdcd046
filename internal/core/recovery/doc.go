// Package recovery recovers the shelves whose majorities are gone for good, once an operator has had
// the atlas declare them lost. It promises that
//
//   - no object or bucket is revived that a live shelf has or will get, and all the others are;
//   - no state is revived if any record shows that a later one existed;
//   - nothing is revived while a lost shelf may still be serving, unless an operator has said that it has stopped;
//   - no version or move count repeats, and no operation ID that a lost shelf may have run runs on anything revived;
//   - clients see all of a recovery or none of it, and its report has every name that it has touched.
//
// It cannot promise that what it revives had the last acknowledged write.
//
// A recovery has four steps. The controller takes the first and the last (controller/recovery.go).
//
//  1. Fence. The lost shelves' replicas freeze, and every live shelf commits
//     that it gives them nothing more, and takes nothing more from them. The lost shelves' permits are then waited out.
//  2. Fix the inputs. One version of the atlas names the best frozen replica of each lost shelf, and announces
//     a cut, as for a backup. Each live shelf's replicas keep their state at its marker (inventories.go).
//  3. Plan. A new shelf, the successor, reads those inventories in order of name (reader.go). A pure function says
//     what becomes of each name (plan.go), and the successor logs the results (loader.go). It is hidden, and serves nothing.
//  4. Publish. One version of the atlas opens the successor, has the report, and begins a new epoch (see object.Epoch).
//
// Why the plan is right, though the cluster works on meanwhile:
//
// Call an object or a bucket dead if its current state is on a lost shelf, or in a parcel from or to one. After step 1
// nothing crosses between the lost shelves and the others. So what is dead stays dead, and nothing else becomes so.
// The cut comes after that, and it is consistent: no parcel is taken before it that was given after it (custody/marker.go).
// So whatever is not dead is in the cut, on a live shelf or in a parcel that a live shelf has yet to take. The plan revives
// the rest, and is as true an hour later as at the cut, even if another shelf is lost meanwhile.
//
// Why faults cannot spoil it:
//
// The inputs never change, and the plan depends on nothing else. So any leader of the successor goes on from the last
// name in its log. If an input is gone, or a better survivor turns up, or the successor fails, the controller discards it and
// begins again at step 2 with another. Nobody has seen anything of it, and the frozen replicas stay until step 4.
// But a survivor may die, and a whole plan is then the only copy of its log. Such a plan is never discarded. If another
// shelf gets a better log, it is held until that survivor returns or is given up (controller/onlycopy.go). In the second case
// it becomes an input of the next plan, which takes each name from whichever has it later (earlier.go).
package recovery
