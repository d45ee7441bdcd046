# Seeing a bad deploy, and undoing it

## The problem
In a trial as a new user, a deploy with a typo failed 24,143 calls. Each was a 409, like "sold out", and no log, metric or alert
told of them. The old source was gone from the cluster. And an empty file compiled, so it could replace a live module.

## Where errors are counted
1. **At the origin's API**, beside the other metrics of requests. It needs no change to the core. But it never sees a follow-up, counts every
   retry again, and for a user's call has only the text that she may see.
2. **At the holder**, where the call runs. It has none of those faults, and costs one look-up in a map for each call.

We chose 2. A run that a failover discards is counted too, which does no harm to an alert. The counts reach `fletch status` and the console in the report that each
proxy sends every second anyway. They have no error's text, since that can quote a value, and any service token may read the status.

We kept 409. A 500 would look right to a load balancer, but every client takes it for an unknown outcome and sends the call again, only to get its receipt.

Any user can cause an error with bad arguments. So one error gets a line in the log, and only 5 in 5% of a procedure's calls page somebody.
A crowd of hostile users can still do that to a procedure which does not check its arguments.

## Removing a module
The obvious way is to delete its record. Reading the core showed two things that this would break, and we did not build it:
- A call carries the version that its origin saw, and waits at a holder that has an older one. With no record, the call would wait until it timed out.
- Proxies cache compiled code by version. A module that came back as version 1 would run the code of its first life.

So a removal is one more version, with an empty source. That compiles to no procedures and no rules, and everything else follows from what
a deploy that drops a function already did: retries get their receipts, follow-ups fail and wait, and users are shut out. The cost is a record that stays for ever.

We do not refuse to remove a module with pending follow-ups. Counting them takes an answer from every shelf, and one more could be made just afterwards. None is lost.

## Rolling back
For the same two reasons a rollback is a new version. The API takes the number of the old one, since a retry of "back by one" would go forward again.
The command line looks that number up first.

The old sources are in the atlas, which sends all modules to every proxy at each deploy. So a module keeps five, within 256 KiB. Objects could keep any number,
but a rollback would then depend on a shelf, and on no client's having written to those keys.

## Empty files
Refusing zero bytes would let a file through that was cut off after its first comment. A module must have a procedure or a rule.
