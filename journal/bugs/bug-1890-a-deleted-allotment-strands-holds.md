# Bug 1890: deleting a closed allotment strands its holds

State: fixed

Found by: a reading of the library of allotments

**How it showed.** A shopper holds two seats at an allotment. The block is closed, and the empty allotment is deleted. Her hold never expires, and nobody else can buy those seats. It breaks ALLOT-2.

**Cause.** The timer asked the allotment for its block's key. Finding none, it rejected with `ask the block`, which ends a follow-up.

**Fix.** The timer finds the block in the cart, by the reserve's ID. An allotment that is gone, or that has been made again and has not opened, counts as closed, so the seats go to the block.

**Test.** `test_a_hold_ends_after_its_closed_allotment_is_deleted` in `allot_test.star`, which `TestTheProcedures` runs.

**Cost.** None.
