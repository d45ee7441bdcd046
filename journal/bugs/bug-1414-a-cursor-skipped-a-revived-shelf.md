# Bug 1414: a cursor skipped a retired shelf that old disks had brought back

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** A consumer saw a shelf retire. All disks then went back to copies from before that. The consumer got none of the shelf's 20 new changes, and no gap.

**Cause.** A cursor says that a shelf is over, and no page questioned that.

**Fix.** If the atlas has not ended such a shelf, the proxy asks for the newest. If that has not either, the page is a `rewound` gap, and the shelf is read from its first change. [Bug 1415](bug-1415-a-shelf-ends-twice.md) is what is left.

**Cost.** Changes can come twice after that gap, since the cursor had not kept its position. A proxy that has yet to hear of a shelf's end asks the atlas's leader, and refuses the page if it cannot.

**Test.** `TestAShelfThatServesAgainAfterItsEndHasAGap`.
