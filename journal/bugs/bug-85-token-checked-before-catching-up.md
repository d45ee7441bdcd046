# Bug 85: a proxy that restarted carried out requests with a revoked token

State: fixed

Found by: the review at 52a7f88

**How it showed.** A proxy was down while a token was revoked, and the token's holder kept trying. As the proxy restarted, it carried out dozens of those writes.

**Cause.** The shell checked the token by the old atlas, and the core asked only later whether the proxy had caught up. A request that waited between the two passed both. Routes that never reach the core's check had none.

**Fix.** Before any token is looked at, on every route, the shell answers 503 unless the proxy has caught up. So a token that was made meanwhile is not called unknown either.
A proxy that still cannot catch up after 3 s must let an operator see why, and end the outage. It then serves the status, the metrics and `recover-atlas`.
It serves `confirm-disk` only once it has the atlas of another region.

**Tests.** `TestNoRouteJudgesATokenByAnAtlasThatMayBeOld` tries every route. `TestARealRegionThatReturnsHonoursNoRevokedToken` uses real processes.

**Cost.** For a round trip or two after a start, admin routes, the status and the metrics answer 503 too.
