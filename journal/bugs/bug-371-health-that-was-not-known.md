# Bug 371: the console said "Healthy" while its proxy was dead, and while sales were refused

State: fixed

Found by: two reviews, one in a browser and one as a new user

**How it showed.** With a key looked up, a console whose proxy was killed showed "Healthy, 6 / 6" for as long as it was watched. With 500,000 late follow-ups on a shelf,
or with memory refusing every new object, both it and `fletch status` showed nothing a few seconds after the last refusal. Without the atlas's leader every region had "0 objects".

**Cause.** In the page, two loops drew it. The one that failed to get the status painted the badge red, and the other drew the last good status over that.
In the status, trouble was inferred from the refusals of the last two seconds, so it vanished whenever clients backed off.

**Options.** Remembering refusals for longer would show a cured shortage, and still miss one that nobody has met yet. The conditions themselves are cheap to report: the gauges for the alerts had them already.

**Fix.** The page has one state, which includes that its proxy is silent, and one function draws it. It then shows no figure, and links to other consoles. A count that is not known is "?".
Each proxy reports its memory's pressure, and each shelf its late and failed follow-ups and whether it is full. `diagnosis.Warnings` words them once, for the console and the command.
The console also lacked two troubles that the command had: a shelf that cannot tell the time, and one with no room for a voter.

**Test.** `TestAConsoleWhoseProxyHasDiedClaimsNothingAndLinksToOthers`, `TestTheConsoleShowsShortagesWhileNobodyIsRefused`, `TestTheStatusTellsOfLateAndFailedFollowUps`,
`TestTheStatusTellsOfFullMemoryAfterTheLastRefusal`, and for a full shelf `TestAShelfThatIsFullOfFollowUpsWorksThemOff`.

**Cost.** A binary search of each shelf's follow-ups, once a second. `fletch status` exits with 1 in two more cases. The warnings need cluster version 2.
