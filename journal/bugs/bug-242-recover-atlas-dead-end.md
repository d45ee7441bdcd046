# Bug 242: with two survivors the atlas could not be recovered, and the cluster stopped for good

State: fixed

Found by: a tester of the operator's tools

**How it showed.** A region and one more proxy were lost, in a cluster of five, or in one of six while a proxy was leaving. `fletch status` advised `recover-atlas`, which always failed. The data was on running proxies, and out of reach.

**Cause.** The new atlas had to have three voters that were up. But nobody can join, or finish leaving, without the atlas.

**Fix.** If fewer than three are up, those that are leaving vote too. Two voters will do, if they are in two regions, so every majority still spans two. The voters grow once a third region has a proxy.

**Test.** `TestTheAtlasIsRecoveredByTwoProxiesThatAreUp`. On real proxies, both cases now end with every object read.

**Cost.** An atlas of two voters needs both, until a proxy joins in a third region.
