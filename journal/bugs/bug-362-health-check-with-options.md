# Bug 362: HAProxy's shortest health check marked every proxy down

State: fixed

Found by: a test of the fix of bug 355, behind real HAProxy

**How it showed.** `option httpchk /readyz` got 405, and the backend had no server left.

**Cause.** Without a method, HAProxy asks with OPTIONS.

**Fix.** `/healthz` and `/readyz` answer OPTIONS as they do GET. A browser's preflight is still known by its header. A plain 204 on every route would have called a proxy ready that is not.

**Test.** `TestAHealthCheckMayAskWithOptions`.
