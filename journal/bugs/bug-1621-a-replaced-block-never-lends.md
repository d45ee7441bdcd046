# Bug 1621: a block that is put afresh lends nothing

State: fixed

Found by: a test of allotments from outside

**How it shows.** A block is closed, and replaced by a `PUT`, as after a rehearsal. `open_block` succeeds, but every allotment returns its seats and stays closed.

**Cause.** Only a higher opening opens an allotment. The block counted those in its value, so the `PUT` began the count again.

**Fix.** An opening is also above the block's version, which never goes back.

**Test.** `test_a_closed_block_that_is_put_afresh_lends_again`, which `TestTheProcedures` runs.

**Cost.** None.
