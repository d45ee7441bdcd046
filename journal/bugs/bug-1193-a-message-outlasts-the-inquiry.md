# Bug 1193: a message that arrives after an inquiry tells of a forgotten commit

State: fixed

Found by: a reading of what [the witnesses](../witnesses.md) left

**How it shows.** In the simulator. A shelf commits an entry, and its message about that is held up. Its voters are restored, and ask the witnesses. The receiver says that it knows of no such entry. It then gets the message, and confirms a write.

**Fix, for answers.** A proxy that has spoken as a witness of a shelf believes no answer of that shelf to an earlier request. It sends the request again under a new ID, and gets the receipt if the write has survived. `TestAnAnswerThatArrivesAfterTheInquiryConfirmsNothing`.
That costs the requests under way during an inquiry one more round trip.

**Fix, for the rest.** A parcel, the news of its take and a watch's state have no request ID. From cluster version 3, a proxy that has spoken parks each of those until the leader of its term has answered a later question (`termCheck`).
One process leads a term. So that one ran throughout the inquiry with the commit in its log, and the voters cannot have gone on without it.

**An option that lost.** To believe only terms above the one that the witness knew. A forgotten term can be above it too.

**Tests.** `TestAParcelThatArrivesAfterTheInquiryConfirmsNothing`, and `spec/witness.pml`. For a proxy that has not spoken, see [bug 1681](bug-1681-a-late-message-finds-no-doubt.md).

**Cost.** After an inquiry, the first such message of each term waits for one round trip at each proxy.
