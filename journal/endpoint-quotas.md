# A quota for each endpoint, and dropping in bulk

## The problem
A shelf had one limit for all follow-ups: 500,000. An endpoint that was down or removed used it up, and then a hold that only wanted to schedule its expiry got 429.
`fletch follow-ups drop --all` sent one operation for each, 300 a second, and so needed half an hour.

The count was only one way to the fault. Messages of 16 KiB fill a proxy's memory long before they are 500,000, and then all its shelves refuse new objects.

## The quota
| Option | Why, or why not |
|---|---|
| Drop messages beyond a limit | They are promised at least once |
| Divide the 500,000 among the endpoints | With 64 endpoints each would have 7,800, which a sale makes in two seconds |
| A fixed part of the memory | It must allow for five replicas a proxy, and several endpoints. A twentieth left 170,000 messages on 16 GiB and 10,000 on 1 GiB (worked out), so a sale would stop sooner than before |
| **Each has its own 500,000, and may take as much memory as it leaves spare** | Chosen |

The last is the dynamic threshold of shared-memory switches. One backlog ends at half of the spare memory. Five equal ones on a proxy leave a sixth.
Spare means before the first write is refused, at 70% of the share. A leader knows only its own spare bytes, so any pressure on another replica counts as none to spare.
4 MiB are always allowed, so that an endpoint that takes its messages goes on beside one that does not.

**Scheduled calls wait too.** Calls that run used to be exempt. But an expiry that tells a dead endpoint would then grow its backlog without end, now that the holds before it are no longer refused.
So it waits, and its seats stay held until the endpoint is mended or its backlog dropped. Runs are still exempt from the calls' own quota, which only they can shrink.

**What is not isolated.** All procedures share the calls' quota. Each name that is not registered gets its own 4 MiB, so code that invents names can fill the memory, as it could with objects.
If a follower has much less spare memory than its leader, a backlog can take it to 70%, where writes of over 4 KiB are refused.

## Dropping
| Option | Why, or why not |
|---|---|
| More single drops at once | Each moves a carrier and leaves a receipt, and the listing alone takes 800 pages |
| "Drop all for this endpoint", as one message | A late copy would take messages that were made after the operator's answer |
| A date in the atlas | It fits messages, but a call's ID is dated when it is due, and not when it was made |
| **Each step names the IDs that the last step's response listed** | Chosen. A late copy finds nothing. It costs 16 bytes a follow-up, each way |

A step is 4,096 follow-ups and one commit, and all shelves go at once.
At first a step judged the state by the committed index alone. A reader saw that a drop of failed ones then took one whose retry was on its way to commit.

## Measured
Five real proxies in five regions, on a machine with a load of 70, once. An unregistered endpoint took 499,968 messages. Its next call got 429,
while a call that sent to another name and one that scheduled a call succeeded on the same key. The drop took **9.4 s**, and left the other 65 alone.
