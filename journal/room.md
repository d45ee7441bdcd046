# One cost and one limit for where replicas go

## The problem
Four percentages and six exceptions decided whether a proxy had room, and three rules moved replicas for balance. None had an upper limit.
A leave [filled a survivor](bugs/bug-2500-a-leave-fills-a-survivor.md), and [so did lost proxies](bugs/bug-1306-survivors-pass-their-memory.md). A plain limit had [stranded shelves](bugs/bug-1710-a-limit-on-repairs-strands-shelves.md).

## The wrong inputs
- **Every step counted as a repair.** The rule compared a proxy with the shelf's other voters, and never asked why the replica was moving.
- **The controller did not know the size of recent logs,** so its limits were missed by up to 12 points. Proxies now report that.
- **Five places were taken as fixed.** In a full cluster that leaves only the choice between filling a proxy and stranding a shelf.
- **A closed port looked the same after SIGTERM as after a crash.** Each restart had its neighbours copy all its replicas. A proxy now reports that it is stopping.

## The design
**The cost** of a proxy is 3 for each replica, and 1 for each percent of its share beyond 60. The cheapest gets the next replica. One moves if both proxies end clearly cheaper than the giver was.

**The limit** is the pressure that a step would cause, with 3 points of slack. A planned step may cause none, a repair may have large writes refused, and a rescue new objects. Nothing may fill the share.

A shelf without a voter to spare first gives up the places of its dead, and only then takes the room of a rescue. Three of three bear one death, as four of five do, with one copy less.

## Options
| Option | Verdict |
|---|---|
| One percentage for all steps | At 70, the replacement of a proxy that was 80% full never gets its replicas. At 85, a leave has large writes refused. Reasoned from the existing stories |
| Fill up to 100% for any shelf without a voter to spare, and never shrink | At 90%, no proxy has room for a shelf of 18%. That is bug 1710 again. Reasoned |
| Logs in the cost too | Built. With tiny shares, replicas moved to and fro for ever, since logs waver |
| Memory costs from 50% | Built. A replica left a proxy at 52%, which buys nothing |
| Healthy shelves go down to three voters, to make room | Built, and [taken out](bugs/bug-2802-healthy-shelves-lose-voters.md). It weakened shelves that had lost nothing, and freed no memory in time |
| Split a shelf that does not fit | Not built. It needs a new step of custody |

## What we got wrong
- **A retirement takes room on voters that are in both shelves.** They have what is under way twice, up to 8 MiB. In a story they went from 64% to 74%.
- **A stopping leader of the atlas told only itself.** Its successor then copied everything. It now stays for a second longer.
- **Seating a home counted as a repair,** though [its shelf lacked nothing](bugs/bug-2800-a-home-is-seated-as-a-repair.md).
- **Shelves of a few kilobytes moved for ever** between proxies whose share was one byte. Those under 64 KiB now weigh nothing.

## What it costs
- A leave in a cluster that is two thirds full waits for new proxies. To replace a proxy at 75% takes two.
- A shelf that has gone down to three voters bears one death and not two, until there is room. The status names it.
- For up to `--replace-after`, the shelves of a proxy that restarts bear one death and not two.
- A recovery still goes to one successor, whatever the room: [bug 1121](bugs/bug-1121-all-lost-shelves-on-one-successor.md).
