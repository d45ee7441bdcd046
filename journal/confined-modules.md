# Confined modules

## The problem
To deploy took an admin's token. A second team's `allow_read("**")` opened all accounts to every shopper, and through `ctx.later` a token for `merch/` had an account copied into its own key.

## Where the bounds are kept
| | |
|---|---|
| In the atlas, beside each version of a module | the first sketch, of about 700 lines. A rollback, a backup, a restore and each runner of calls must then carry them, and any that forgets is a way out. `fletch test` would not know them |
| In the deploying token | they would change under running code when it is replaced, and end with it |
| **In the source, as `confine(...)`** (chosen) | all of those already carry the source. The token only demands that a source has it. The core gains 90 lines, and the only new stored thing is a scope |

Only the last was built.

## The roads, and what closes each
| Road | |
|---|---|
| A caller, or another module's follow-up, names a key | checked before the run |
| `ctx.need` | checked before the value is fetched. A check afterwards would let the time of a run tell of it |
| `ctx.later` with another key | checked when it is made, or it would still fetch that object and hold up its erasure |
| `ctx.later` to another module | refused, since that module would trust `ctx.scheduled`. A literal name is refused at the deploy, or it would keep the other module from dropping that procedure |
| `ctx.send` | only to the endpoint with the module's name, which an admin registers |
| `allow_read`, [`allow_call`](bugs/bug-2860-a-confined-module-tells-other-versions.md) | each pattern must start with a prefix. A prefix has no `@`, since `a@*` also fits `a` |
| `load` | takes only files of the same bundle, which can declare nothing |
| A rollback to a version from before the confinement | the token is held to the old source as to a new one |

A module without bounds pays two tests of an empty list for each call.

## What a tester tried
For about 8 minutes, by reading and with such a token on three real proxies. It found [bug 2860](bugs/bug-2860-a-confined-module-tells-other-versions.md) and [bug 2861](bugs/bug-2861-leave-to-call-a-module-deploys-it.md). No other key's value was read or changed.

These held: nine sources that hide, repeat or widen `confine`, or read beyond it; `..` in keys and paths; `ctx.need` in a call and in a follow-up; `ctx.later` and `ctx.send` to others; a follow-up from before the confinement;
a rollback, also after an admin's removal; a deploy that reuses an ID; the admin's routes; a backup and its restore into a new cluster.

A confined module may declare `priority(..., "high")`, and so compete with checkouts. The manual now says so.
Guest calls and `fletch try` were only read: both run a call through `Module.run`, which has the checks.
