# Bug 1907: a follow-up whose object keeps visiting swamped shelves runs 10 s late

State: fixed

Found by: [the work on a full holder](../a-full-holder.md)

**Cause.** A swamped shelf leaves a visitor's timer to its home for 10 s. If the home never gets its turn, nobody starts it sooner.

**Fix.** The home's turn is 4 s, which is two of the longest visits. It was the attempt's whole timeout, but [windows](../true-windows.md) now keep an attempt that has left far shorter.
Without any turn, a sale's new holder starts a thousand expiries that their homes have under way. It still does that for visitors whose expiries are over 4 s late.

**Test.** `TestATimerThatOnlyASwampedShelfCanStartIsPrompt`. The timer was 10.8 s late. It loses the home's attempts on purpose. Two stories in which a cart was only wanted by two swamped shelves did not show the delay.
