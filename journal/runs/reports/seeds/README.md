# Fresh seeds of the fault simulator
Each file has the totals of `fletch-lab sim` at one commit, over ranges of seeds that had not been run before.
One seed failed at 7adf3ad, with a shelf that stayed without a leader. [journal/early-bugs.md](../../../bugs/early-bugs.md) has its cause, which 2de07d8 no longer has.
