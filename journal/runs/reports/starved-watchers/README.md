# Watchers on starved generators
Twelve proxies on three machines of four cores, and watchers on two machines of one core. All runs but the first play `lab/plans/starved-watchers.json`.
The proxies are c4de399's, but in run 14. The lab's commits were rebased afterwards: up to run 12 it is the old check with a note of why each watcher
left (0bc040e and the two before it), and in run 14 it is f120820. [The journal](../../../watches.md#a-stream-that-stalls-at-the-end) says what they show.

| Run | Watchers | What was done to their machines | Missed a write | Of those, live |
|---|---|---|---|---|
| 1 | 8,000 | nothing; the generator of operations was 22 s late | 0 | 0 |
| 2 | 12,000 | 3 and 9 busy loops | 10,697 | 0 |
| 3 | 12,000 | one held to 40 Mbit/s | 10,868 | 0 |
| 4, 5 | 7,000 | 40 busy loops, from about the sale's end | 3,227; 8 | 0 |
| 6, 7, 8 | 7,200; 7,200; 4,000 | stopped for 4 s, or 30 busy loops, from about the end | 3,247; 5,870; 0 | 0 |
| 9, 10 | 4,000 | the same, behind a round trip of 3.4 and 2 s | 3,664; 226 | 0 |
| 11 | 7,000 | nothing: the fault came after the run | 0 | 0 |
| **12** | 7,000 | a round trip of 1.4 s, and from about the last second a quarter of all packets lost | 5,124 | **5,194 keys** |
| 13 | 7,000 | the same, with the new check, before it counted | 3,839 | some |
| **14** | 7,000 | the same, with the new check | 4,841 | **610 keys,** on streams that brought no heartbeat in 30 s |
