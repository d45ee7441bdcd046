# Bug 245: TypeScript's checkout of `NaN` seats bought what the cart held

State: fixed

Found by: a tester of the clients

**How it showed.** `Buyer.checkout(blocks, NaN)` sent a checkout without a number, which buys all that the cart holds of the blocks. So did 0 and `null`.

**Cause.** The helper asked whether the number was truthy.

**Fix.** Only `undefined` means the cart. `NaN` is refused, and the procedure rejects the others. `module` likewise no longer takes the version `NaN` for the deployed one. In Go, which has no optional number, 0 is the documented way to buy the cart, and Python has no such helper.

**Test.** "a number of seats that makes no sense does not buy what the cart holds", in `clients/typescript/test/allot.test.ts`.

**Cost.** None.
