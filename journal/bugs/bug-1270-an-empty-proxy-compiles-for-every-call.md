# Bug 1270: an empty proxy compiles its modules again and again

State: fixed

Found by: a test of the fix for bug 1057, from outside

**How it showed.** 16 modules with 7,000 prices each were called at random, at empty proxies with 512 MiB. In 10 s, 19 calls succeeded, and 8 in another run. Reads took up to 3 s. 4fe11fcb answered all of 5,800.

**Cause.** Modules had a quarter of the share for data, however little of that was in use. Each call pushed out another's module, and compiling holds up the core.

**Fix.** They also borrow what data leaves free below 70% of its share, and give that back as data grows. With 12 such modules, 6,065 calls now succeed, and 109 did before.
With 16, all succeed, but only 1,072 in 10 s, since their estimates do not quite fit. That is [bug 1273](bug-1273-modules-that-do-not-fit.md).

**Test.** `TestCompiledModulesBorrowWhatDataLeavesFree`.

**Cost.** Each tick adds up the modules' sizes.
