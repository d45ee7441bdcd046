# Bug 1273: modules in use that do not fit stall their proxy

State: open

Found by: a test of the fix for bug 1057, from outside

**How it showed.** As [bug 1270](bug-1270-an-empty-proxy-compiles-for-every-call.md). It now takes more modules, or data near 70% of its share. With 512 MiB, such a proxy has 40 MiB for them.

**Cause.** A module that was pushed out is compiled again on the core, and nothing paces that.

**Not tried.** Compiling beside the core while the call waits, or refusing a deploy that the smallest proxy could not keep. Keeping all that are in use would pass `--memory`.

**Test.** `TestModulesThatDoNotFitAreNotCompiledForEveryCall`, which is expected to fail.
