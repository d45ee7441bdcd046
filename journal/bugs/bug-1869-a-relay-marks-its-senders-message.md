# Bug 1869: a relay's receiver writes into its sender's message

State: fixed

Found by: the race detector in `.ci/deep`

**How it showed.** `TestASaleWithAllotmentsIsLocalUntilItSellsOut` failed under `-race`. One proxy wrote a mark into a message, while another copied that message to send it again.

**Cause.** The timed simulator passes relays unencoded, so `Relay.Open` gives the receiver the sender's own message. The receiver filled in the courier's mark there. Real proxies decode their own copies.

**Fix.** `Relay.OpenMarked` fills in a copy.

**Test.** `TestARelayMarksOnlyTheReceiversCopy`.

**Cost.** One small allocation for each relayed answer or parcel.
