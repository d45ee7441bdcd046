// Package changefeed keeps the changes that have committed under a prefix, and reads them back. It promises that
//
//   - a consumer gets every committed write and delete after its cursor, or a gap in their place, and nothing else;
//   - a snapshot is the feed's objects at one moment, and its cursor goes on from exactly there;
//   - a record is as safe as its write, until its feed's limits end it;
//   - no operation waits for a consumer. It waits for a feed's disk, or is refused, only if a record would otherwise be lost.
//
// # Making records
//
// A log alone cannot be the feed: an entry keeps only an object's last write, as a difference from a value that
// may have come from another shelf. So a leader logs the writes to fed keys one by one, behind a note of their
// operation (custody/publish.go). Each replica then has both whole values as it applies them, and makes a record
// of the operation (recorder.go). The records of one shelf for one feed are a stream. They are numbered by the
// shelf's replicated state, so all replicas make the same record under the same number, and only of what has committed.
// Nothing is sent for that, and nothing is synced before a commit.
//
// # Keeping them
//
// Each proxy has a Store of files. It syncs them before the log that they came from is shortened or erased, so a record is
// as safe as its entry. A stream's keepers are its shelf's replicas and, once that has retired, its successor's.
// A keeper lacks records if it began from a snapshot, has inherited the stream, or has found a file damaged. So whoever
// has records offers them to the keepers (repair.go), and gives up no copy until most of them have vouched for theirs (copies.go).
// A record that a replica makes is never left to the others unasked, since all replicas meet the same load at the same time.
//
// # Reading
//
// A Cursor has a number for each shelf. Since any keeper can serve from there, a failover or the loss of a region
// does not disturb it. A Keeper answers the questions of package feedpage, which makes consumers' pages.
// It can show that a consumer has all that was confirmed before it asked (ends.go), and that nothing since some time is missing (horizon.go).
//
// A core sees the store only as a recording.Recorder. The package has locks, but starts no goroutine,
// reads no clock, and reaches the disk only through Files. The simulator runs all of it.
package changefeed
