# Bug 2861: a token that was to call another team's module could replace it

State: fixed

Found by: a test of [confined modules](../confined-modules.md), on real processes

**How it showed.** `fletch token create --scope deploy,call --module merch --procedure 'shop.*' --prefix merch/` made a token that replaced `shop`, and then removed it.
The help says that `--procedure` is what a token may call, and the manual that it deploys the modules of `--module`.

**Cause.** Both flags fill one list, in which the scope `deploy` covers every whole module.

**Fix.** With that scope, the command refuses a whole module in `--procedure`. The HTTP API has only the one list, and `openapi.yaml` says what it means there.

**Test.** `TestATokenThatDeploysOneModuleReachesOnlyItsPrefix`.
