# Bug 1193: a message that arrives after an inquiry tells of a forgotten commit

State: open

Found by: a reading of what [the witnesses](witnesses.md) left

**How it shows.** In the simulator. A shelf commits an entry, and its message about that is held up. Its voters are restored, and ask the witnesses. The receiver says that it knows of no such entry. It then gets the message, and confirms a write.

**Fix, for answers.** A proxy that has spoken as a witness of a shelf believes no answer of that shelf to an earlier request. It sends the request again under a new ID, and gets the receipt if the write has survived. `TestAnAnswerThatArrivesAfterTheInquiryConfirmsNothing`.
That costs the requests under way during an inquiry one more round trip.

**What is open.** A parcel answers no request, so its taker cannot tell its age. It takes the objects, and the giver has them too. The taker would have to ask the giver's present leader to send it again, which needs a new message. That has not been built.
`TestAParcelThatArrivesAfterTheInquiryConfirmsNothing` is expected to fail. A watch's state is not doubted either.
