# Bug 1032: erasing a shopper strands the seats that she holds

State: fixed

Found by: a test of an application engineer's work

**How it showed.** After `fletch erase cart/7@osaka` the shop said `sold out`, with four seats held and none sold. The storefront's timer failed, and its seat stayed held.

**Cause.** Only a cart says whether its hold still stands, so a timer that finds no cart cannot know whether to free the seats. The library and the tutorial are made the same way.

**Fix.** `fletch erase` first waits until no pending follow-up would write its keys. If one is not due within half an hour, it erases nothing, and names that. A key that is already absent does not wait, so an operator who knows better deletes it first.

| Option | Why it lost |
|---|---|
| The timer carries its seats, and frees them if the cart is gone | She may have bought them before she was erased, and they would be sold twice |
| The block lists its holds | Every buyer parses the block, and a large sale's holds would not fit into a value. Each application would need that change |

The delete is conditional on the version from before the last look, so a hold that is made in between is waited for too. [Bug 1483](bug-1483-erase-misses-a-moving-timer.md) is what remains.
A plain `delete` of a cart is the application's own act, and waits for nothing.

While a shelf is stranded, `erase` waits. It must: that shelf may have the cart's timer or not, and nothing outside it differs between the two. The timer may have gone there with any object that it needs.

**Test.** `TestErasingACartStrandsNoSeat`, `TestAHoldThatIsMadeJustBeforeTheDeleteIsWaitedFor`, `TestAListingOfAKeysCallsAdmitsThatOneIsBetweenShelves`.

**Cost.** `erase` waits for timers, and for every shelf to answer a listing. Each key costs a read and four listings more.
