# Bug 1313: a bad escape in a page's path got 500

State: fixed

Found by: a test of malformed requests from outside

**How it showed.** `GET /console/index.ht%l` got 500. So did such a path under `/debug/pprof/`.

**Cause.** Those routes are handlers of `net/http`, and their adaptor answers 500 to a path that it cannot parse.

**Fix.** The path is parsed before the adaptor gets it, and a bad one gets 400.

**Test.** `TestABadEscapeInAPagesPathIsTheCallersMistake`.

**Cost.** Those routes parse their path twice.
