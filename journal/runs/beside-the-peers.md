# Three rounds beside the peers

## The problem
The goals are the best p99 of all checkouts on 40 regions, and twice the best peer's operations for each core and on one hot event. All systems must share 32 processors with the load, and Fletch needs the most processes.

## Choosing the shape
One run each, of commits shortly before d5a9377. Waits are all checkouts' p99, in ms.

| Workload, proxies in a region, `--scale` | p99 | Cores used | Stolen |
|---|---|---|---|
| `peak`, 1, 0.1 | 252 | 13 | 1% |
| **`peak`, 2, 0.1** (simulated: 211) | 215 | 19 | 2% |
| `peak`, 2, 0.05 | 340 | 15 | 42% |
| `peak`, 3, 0.05 | 265 | 20 | 27% |
| `baskets`, 1, 0.1 | 330 | 18 | 0% |
| `baskets`, 2, 0.1 (simulated: 279) | 327 | 22 | 0% |
| the same at half the rate | 295 | 19 | 8% |
| **`baskets`, 2, 0.05** | 290 | 19 | 1% |
| **`hot-block`, 2, 0.05**, twice (simulated: 183) | 345, 401 | 21, 22 | 2%, 5% |
| `hot-block`, 2, 0.0125, on 10 regions | 230 | 10 | 0% |

We expected half the load to free half the processors. It frees three or four, since idle proxies spend the time on smaller batches. No shape that we tried gives `hot-block` room on 40 regions.
Doubling the simulator's costs gave only 207 there, so we suspect waits for a processor, and [the gaps that they open](../pacing-by-load.md). That is not proved.

The peers' reports used to show no stolen time because nothing measured it. And in runs this short no hold expired, so all systems now have holds of 5 s.

## Measured
[The rows and commands](reports/d5a9377/README.md#one-machinecsv) are of d5a9377. Every history that was checked passed, and no operation in them went unanswered.

| Rounds 1, 2, 3 | Fletch | The best peer | Goal |
|---|---|---|---|
| `peak`, p99 | 262, 211, 230 | 239, 242, 243 | met in two rounds of three. The host stole 6%, 3% and 5% from Fletch |
| `baskets`, p99 | 301, 295, 303 | 241, 241, 242 | **missed,** [as the floor says it must be](../the-slowest-baskets.md). etcd is ahead too |
| `hot-block`, p99 | 368, 346, 326 | 4,301, 3,258, 3,421 | met |
| its sale's writes a second | all 4,000 that were offered | 3,523 to 3,654 | **twice is not shown:** the workload offers too few |
| operations for each core-second, saturated | 8,563, 9,154, 7,965 | 5,358, 6,289 | **missed:** about 1.5 times, with etcd's application left out |

On 10 regions, `peak` had a p99 of 180 and 177 ms. The first release had 274 and 260, and the baseline, with its simpler shop, 867 and 701.

`brownout` should keep every class of the sale under 1.5 s at p99, and under 3 s at most. Its worst class had 1,504, 2,297 and 1,458 ms, and its longest waits were 2,477, 3,407 and 1,920. **So one run of three met both,** and the worst was on the quietest host.

Past its capacity Fletch can still fall steeply. In the third search it served 20,300 a second when 42,000 were offered.
