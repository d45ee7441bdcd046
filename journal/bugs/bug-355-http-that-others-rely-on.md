# Bug 355: HEAD, weak ETags, large tokens and unread chunks failed other programs

State: fixed

Found by: a review among other people's programs

| How it showed | Fix |
|---|---|
| HAProxy's `HEAD /readyz` got 405, and marked the proxy down | every GET route answers HEAD |
| Compression made the ETag `W/"1"`, which `If-Match` refused | a version is the same however it was encoded, so that is taken, as is Apache's `"1-gzip"` |
| A JWT with 70 groups got a 413 that the page could not read | the second server, which had only long watches, takes any long head. Tokens may have 16 KiB. Any origin may read a refusal of an unreadable request |
| After a 401 to 300 kB in chunks, the connection closed without notice | such an answer has `Connection: close` |

**Not taken.** A 16 KiB buffer for every busy connection would add 12 KiB to each, for the few that need it.

**Tests.** Those in `internal/shell/api/http_test.go`.

**Cost.** A request with over 4 KiB of headers ends its connection, and a proxy has at most 256 such at once.
