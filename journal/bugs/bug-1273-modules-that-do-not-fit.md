# Bug 1273: modules in use that did not fit stalled their proxy

State: fixed

Found by: a test of the fix for bug 1057, from outside

**How it showed.** As [bug 1270](bug-1270-an-empty-proxy-compiles-for-every-call.md), with more modules, or data near 70% of its share. With 16 large modules, 1,072 calls succeeded in 10 s.

**Cause.** A module that was pushed out was compiled again on the core, at the call's origin and at its holder, and nothing paced that.

**Fix.** An origin needs only a module's procedures and priorities, which now outlast its code. A holder rests after it has compiled a module again, for a time that goes by its size.
Calls of other absent modules wait meanwhile, as for a module that has yet to arrive. The same run answers 3,916 calls, and a bystander's reads take 52 ms at most.

**Not tried.** Compiling beside the core, or refusing a deploy that the smallest proxy could not keep. Keeping all that are in use would pass `--memory`, as 4fe11fcb did, which answered 5,800.

**Test.** `TestModulesThatDoNotFitAreNotCompiledForEveryCall`.

**Cost.** A call of a module that was pushed out waits up to 0.8 s for each that is compiled before it, and may time out if those are many.
