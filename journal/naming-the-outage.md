# Naming an outage without the atlas

## The problem
Three regions lost one, and then a voter of the atlas restarted. Every write failed, and `confirm-disk` would have cured that in seconds. But `fletch status` named
nothing and exited with 0, `/readyz` said 200, and `safe-to-stop` had listed only the atlas, or that and one shelf ([before](runs/reports/lost-region/before.txt)).

All three had the wrong input. Status went by the atlas's leader, which was gone, and then by a copy of the atlas, in which nothing changes without a leader.
`safe-to-stop` went by the groups in which the proxy votes, but most shelves stop for want of a permit, which depends on other groups.

## Options
Only the last was built.

- *Put a cause into the voters' reports of an outage.* It costs no message. But nobody reports for the atlas, or for a shelf whose voters are all dead, and it cannot foretell a restart.
- *Let the command line ask every proxy.* The console and the alert would each need their own copy of the reasoning, and a way to every proxy.
- *A new message in the core.* It would use the open links, and so be the cheapest. But the core would grow by a poll that decides no answer.
- *Chosen: the shell of the proxy that is asked asks the voters,* by the connections that keepers are asked by. The core only lists its replicas, and
  [one package](../internal/shell/diagnosis) reasons about them. A forecast counts the same answers with the proxy's own left out ([after](runs/reports/lost-region/after.txt)).

## What it costs
Each question is a TLS handshake. So a proxy asks nothing while it has no sign of trouble, and otherwise only the voters of the atlas and of the stranded shelves. It asks all proxies
only if the atlas lacks a quorum, one every 2 ms. Scrapes and `/readyz` never wait: they get the last findings, and renew those at most every 10 s. So the metric is one scrape late.
The cost has not been measured at 400 proxies.

## Choices within it
- **`/readyz` fails only if no shelf serves.** All proxies refuse the same objects, so failing for one shelf would have a load balancer turn a small outage into a whole one.
- **A proxy that hears no other region prints no command.** It may be the one that is cut off, and `recover-atlas` would ask the operator to call the healthy side dead.
- **`fletch recover` is printed only once the atlas works,** since it needs that, and is the one command that can lose writes.
- **The alert's words are labels of the metric,** which the rule looks up. Had they been the alert's own labels, each change of them would restart its minute.

## A wrong guess
We expected the loss of a region to leave the atlas with three voters each time. But one region of three has only one of its five, and which one varies. If that is lost, a restart stops only some shelves.
So the page says "can stop", and `safe-to-stop` works it out each time.
