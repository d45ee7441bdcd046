# Bug 1057: removed modules keep their memory

State: fixed

Found by: a test of permissions and limits from outside

**How it showed.** A module with a table of 7,000 prices was deployed, called and removed under 130 names. A proxy with 512 MiB stayed at 699.

**Cause.** A compiled module was replaced only when its name was called again, and counted nowhere.

**Fix.** Before it compiles one, a proxy forgets those that were removed or replaced. It also forgets those used longest ago, beyond a quarter of its share for data. The same run ends at 125 MiB.

**Tests.** `TestRemovedModulesAreForgotten` and `TestCompiledModulesKeepToTheirPartOfTheMemory`.

**Cost.** If the modules in use do not fit, some are compiled again and again. A module counts once, though it has a copy of its values for each thread that has run it at the same time.
