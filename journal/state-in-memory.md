# Shelves live in memory, and the disk holds logs

## The problem
The design puts shelves on Pebble. Its own figures make a key cost 8 µs in a batch, and each write would be applied on five
replicas, beside its log entry. A cart that moves is five more deletes and puts. The budget for a whole operation is 125 µs.

## The choice
A proxy has about 25,000 objects over all its replicas, some 15 MB. So the state is a Go map of objects, and Pebble has
only Raft's logs; a snapshot replaces a log once that is twice the state's size (since [the memory budget](memory.md), its size). We did not build the other side: the decision
rests on that arithmetic. In the first profile on real machines the heap was 40 MB, and applying entries 3% of the CPU.

- A snapshot is a copy of the maps, and is encoded on another goroutine. The core never serializes a shelf.
- The leader's uncommitted state is simply a second `shelf.State`, changed by the same `Apply`. We had sketched an overlay of
  changed keys; the copy costs a millisecond at an election, and removed every "look in the overlay first" from the code.
- A failover loads nothing.

**The price:** a proxy's share of the objects, times five, must fit in its memory. Halden's does many times over; a cluster of
large, cold values would not. [Idle objects are now packed](packed-objects.md), which saves about a third.

## Plain structs instead of protobuf
The design suggests protobuf with vtprotobuf. Its structs have no named types, so either `ShelfID` and `Version` become bare
integers throughout the core, or every message is converted. `tinylib/msgp` generates codecs for our own structs, so there is
one definition of each thing. Hot messages are tuples, which cannot gain fields, so the wire and the disk carry format versions. ([They can now](upgrades.md).)
We first used its limit on array lengths against hostile input, and found that it also caps byte strings; `wire.Decode` now proves
that a message's bytes are there before it believes any length.
