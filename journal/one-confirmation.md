# One reviewed command confirms a cluster's disks

## The problem
After a whole restart with one proxy dead for good, the status printed one `confirm-disk` for each proxy. On 400 that is no procedure.
After a power cut that erases a region, those commands fail too, since [no token can be judged](bugs/bug-33-restart-after-a-lost-region.md#the-bounds). The wait itself [cannot go](bugs/bug-1305-restarted-voters-wait-for-an-unrelated-proxy.md).

## Options
| Option | Verdict |
|---|---|
| The command line calls each proxy's API | It needs every URL, and a token. So it fails when a region is erased. Not built |
| A new endpoint that passes the word on | The same for the token, and a second way to do one thing. Not built |
| The atlas records the word | The atlas is among those that wait |
| A review in front of the existing passing on, through one proxy's folder | Chosen. It needs no new message, so it works at cluster version 3 |

## Why it is as safe
An operator's word is about the processes that she has looked at. So the review first finds each proxy's run, then surveys the replicas, and the word goes only to those runs. She may think for an hour between the two.
`--all` leaves out folders that know that they are copies, and the voters of a shelf that a witness refutes. A misspelt `--except` stops the command, since it would confirm the very disk that was meant.

## A wrong guess
We took "it says done although a witness refutes the disk" for a matter of wording. It hid [a lost write](bugs/bug-2502-a-confirmation-passes-over-a-running-witness.md).

Named disks that are refuted are still confirmed, with an objection. One of them may be sound and needed by the atlas, without which nothing can be recovered.
