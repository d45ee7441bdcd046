# When a cluster is called settled

**The problem.** `settled` was wrong both ways. The audit saw it come and go on a healthy cluster. And three of 133,091 seeds left
operations unfinished beside a lasting fault. We had taken those for failures to work around the fault. But in each, one or two
proxies had died 1.4 to 1.7 s earlier, the survey had still said "settled", and the simulator had gone on to a fault that the
shelves could no longer afford. An operator's script for a rolling restart would do the same.

**False "yes".** A survey is made of reports, one a second, and a proxy is down after 3 s without one.
- *Let the simulator wait 5 s*, as it does between lost disks. That mends the test and leaves the trap for operators.
- *Wait for everyone's next report.* It needs no new message, but makes every status take over a second, and a report may have
  left before the question came.
- *A roll call*, which we built. If the reports look settled, the atlas's leader asks every proxy that is up, and only one that
  is ready answers. Questions share a call, at most four a second. Pings would nearly have done, but a burst of them would feed
  the measured round trips, and a proxy that has just restarted answers them.

On `fletch dev --demo` a settled status now takes 200 ms at the median. One whose reports are unsettled is answered at once.

**False "no".** It asked that every proxy had reported the newest atlas, and a deploy makes one. So does a better measurement of a
round trip, which may also reorder a shelf's voters. None of these moves anything, and none counts now. With 18 deploys in 45 s
on `fletch dev --demo`, all 150 statuses were settled.

**What is left.** In 3 of about 100 seeds without faults, all with 2.5 to 3.5 ms of jitter between regions that are equally far, a better
measurement did move replicas, for under 2 s. The cluster is then truly unsettled. More reluctance to move would keep some
shelves on a slower region, so we left it.
