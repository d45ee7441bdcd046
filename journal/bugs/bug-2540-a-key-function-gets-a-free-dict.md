# Bug 2540: a key function with `**kwargs` got its dict for nothing

State: fixed

Found by: `TestNoStatementCostsFarMoreThanItPays/max`, which failed once on a busy core with 343 ns a step, where 300 are allowed

**Cause.** The interpreter makes a dict at each call of such a function. `max`, `min` and `sorted` call their key once for each item, and paid only a few steps for that.
On one core the best of eight tries took 130 to 165 ns a step, and every other use of `max` under 120. So a core at half its speed was enough.

**A wrong guess.** One long collection might have disturbed all eight tries. Collecting before each changed nothing: 161 ns.

**Fix.** Each such call pays for a dict. Every use of `max` in that test now takes under 70 ns a step. The test is unchanged.

**Test.** `TestAKeyFunctionPaysForItsDictOfNamedArguments` counts the steps.
