# Bug 223: after a power cut without one of three regions, every command that `fletch status` printed was refused

State: fixed

Found by: a tester of the fix that makes more proxies vouch for a token

**How it showed.** All proxies restarted on their own disks, and a third stayed down. `fletch status` printed the same `confirm-disk` commands for ever, and each was refused after 4 s. So was `recover-atlas`. Only the refusals named `--data`.

**Cause.** Proxies that have just started need more than a majority before they take a token for these commands. The advice knew only the form with a token. No test saw it, since the stories obey without one.

**Fix.** The advice above these commands says to run them on the proxy's machine, with `--data`, if the token is not taken. It always says so, because a survey does not ask all that the check of a token asks. The commands are printed as before.

**Test.** `TestTheAdviceSaysHowToConfirmADiskWhereNoTokenIsTaken`.

**Cost.** One more sentence. The operator still needs a shell on one of those machines: see [bug 33](bug-33-restart-after-a-lost-region.md).
