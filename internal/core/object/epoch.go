package object

// Epoch tells on which side of a recovery an operation ID was made. A client takes it from the
// cluster's last answer, and writes it into the ID, so every retry has the same. An ID without one has 0.
//
// A recovery loses receipts, and no date can stand in for them: clocks that ran ahead may have let an
// ID of any date run. But each recovery begins a new epoch as it is published, and two rules hold:
//
//  1. A shelf runs an ID only while its holder's atlas has reached the ID's epoch, and does not call the shelf lost.
//     So an ID of the new epoch runs only on a live shelf, and only after the fence. Its receipt cannot get to a lost shelf.
//  2. What a recovery revives runs no ID of an earlier epoch (see Dates.Epoch).
//
// So no ID runs on both sides. One of the new epoch runs at once, and no clock has a say. The epoch must not
// rise sooner: until the fence is closed, a receipt can go from a shelf that knows of the loss, through one that does not, to the lost one.
type Epoch uint64

// BeforeRecovery is the detail of a TooOld that rule 2 has caused.
const BeforeRecovery = "the operation ID has no epoch, or one from before a recovery, so nothing tells whether it ran"
