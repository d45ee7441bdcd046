# Keeping up past capacity
The runs behind [keeping-up.md](../../../keeping-up.md), which names each variant and has the tables of the final code and of c4de399. Every history was right. A few runs were stopped to free their machines, and left no report.

- Beds *a* and *b* are two sets of machines for 6 regions of 3 proxies with TLS. Each proxy has a machine of one core, and six generators have four each.
- Beds *c*, *d* and *e* are single machines of eight cores, on two of which twelve proxies run.
- The runs that end in `400` have 400 proxies. Fifty have a machine of two cores each, the rest are five to four cores, and there are twenty generators.

The tables below have the variants, in the order in which they ran. Waits are in ms. The variants up to p8 also counted and logged what they did, and their switches are named beside them. Some of their stairs had fewer or shorter steps.

## surge
| Run | Bed | Answers a second | Checkout p99 in the surge | Worst after it | Last phase, against the second | Checkouts never answered | Elections |
|---|---|---|---|---|---|---|---|
| [p2](surge-p2-b1.json.gz) | b | 26,020 | endless | endless | 73.83 | 19,498 | 16 |
| [p3](surge-p3-b1.json.gz), one processor | b | 23,778 | 29,359 | endless | 40.15 | 786 | 1 |
| [p4](surge-p4-b1.json.gz) | b | 22,742 | endless | endless | 72.53 | 10,373 | 6 |
| [p4](surge-p4-b2.json.gz), polls of 8 ms, 48 refusals | b | 18,447 | endless | endless | 60.06 | 3,515 | 3 |
| [p6](surge-p6-b1.json.gz), no huge pages | b | 32,421 | 694 | 324 | 1.03 | 0 | 0 |
| [p6](surge-p6-a2.json.gz), no huge pages | a | 27,469 | 805 | 536 | 1.06 | 0 | 0 |
| [p6](surge-p6-b3.json.gz), polls of 10 and 25 ms | b | 28,051 | 611 | 308 | 1.11 | 0 | 0 |
| [p7](surge-p7-b1.json.gz) | b | 32,050 | 612 | 314 | 1.02 | 0 | 0 |
| [p7](surge-p7-b2.json.gz), prompt acknowledgements | b | 24,827 | 12,840 | 12,181 | 0.99 | 0 | 1 |
| [p7](surge-p7-b3.json.gz), no pace | b | 29,546 | 600 | 331 | 1.18 | 0 | 0 |
| [p7](surge-p7-a4.json.gz), polls of 40 and 80 ms | a | 24,315 | endless | 28,718 | 15.26 | 1,587 | 3 |
| [p7](surge-p7-a5.json.gz) | a | 29,916 | 804 | 306 | 0.90 | 0 | 0 |
| [p7](surge-p7-a6.json.gz), polls of 12 and 30 ms | a | 27,309 | 713 | 395 | 0.94 | 0 | 0 |
| [f1](surge-f1-a1.json.gz) | a | 27,498 | endless | 6,511 | 10.95 | 688 | 1 |
| [p7](surge-p7-a7.json.gz), polls of 12 and 30 ms, 400 refusals | a | 23,542 | 3,396 | 2,106 | 1.01 | 0 | 1 |
| [f5](surge-f5-a1.json.gz) | a | 21,761 | endless | endless | 35.55 | 1,340 | 1 |
| [h1](surge-h1-b1.json.gz) | b | 32,478 | 754 | 300 | 1.11 | 0 | 0 |
| [h1](surge-h1-a2.json.gz) | a | 26,091 | 5,059 | 1,366 | 0.98 | 0 | 0 |

## stairs
| Run | Bed | Writes at 31,000 | 38,000 | 46,000 | 56,000 | Checkout p99 at 38,000 | Elections |
|---|---|---|---|---|---|---|---|
| [before](stairs-before-b1.json.gz) | b | 10,021 | 10,123 | 4,213 | 190 | endless | 7 |
| [before](stairs-before-b2.json.gz), all reads refused | b | 10,426 | 12,649 | 13,591 | 4,432 | 921 | 2 |
| [p1](stairs-p1-b1.json.gz) | b | 10,339 | 12,252 | 7,984 | 1,258 | 1,427 | 2 |
| [p2](stairs-p2-b1.json.gz) | b | 10,371 | 11,974 | 5,128 | 126 | endless | 5 |
| [p2](stairs-p2-b2.json.gz), twice the pace, polls of 10 ms | b | 9,860 | 11,050 | 3,492 | 396 | endless | 5 |
| [p7](stairs-p7-b1.json.gz), no huge pages | b | 10,238 | 12,298 | 12,970 | 7,217 | 633 | 0 |
| [p7](stairs-p7-b2.json.gz), no pace | b | 10,238 | 9,756 | 8,426 | 5,350 | 8,782 | 0 |
| [p7](stairs-p7-b3.json.gz), 640 refusals | b | 9,568 | 10,060 | 6,436 | 3,566 | endless | 1 |
| [p7](stairs-p7-b4.json.gz), any number of refusals | b | 10,448 | 11,263 | 8,551 | 1,378 | 1,859 | 7 |
| [p7](stairs-p7-b5.json.gz) | b | 10,116 | 11,056 | 10,420 | 5,006 | 926 | 1 |
| [f2](stairs-f2-b1.json.gz) | b | 9,366 | 8,488 | 4,886 | 3,139 | 27,722 | 1 |
| [f5](stairs-f5-a1.json.gz) | a | 10,122 | 11,782 | 10,775 | 8,517 | 8,941 | 0 |
| [h1](stairs-h1-b1.json.gz) | b | 10,191 | 11,128 | 10,912 | 9,694 | 1,495 | 0 |

## sale-stairs
| Run | Bed | Writes at 8,000 | 10,000 | 14,000 | 20,000 | Checkout p99 at 10,000 | Regional at 10,000, against 5,000 | 429s up to 5,000 | Elections |
|---|---|---|---|---|---|---|---|---|---|
| [before](sale-stairs-before-a1.json.gz) | a | 1,940 | 2,275 | 2,515 | 2,304 | endless | 0.9 | 11,120 | 0 |
| [p1](sale-stairs-p1-a1.json.gz) | a | 3,238 | 3,444 | 2,599 | 2,823 | endless | 1.3 | 0 | 0 |
| [p2](sale-stairs-p2-a1.json.gz) | a | 3,524 | 3,228 | 3,071 | 2,585 | endless | 1.2 | 1,906 | 0 |
| [p2](sale-stairs-p2-a2.json.gz), more room for the heap, longer rounds | a | 2,990 | 4,860 | 3,059 | 2,784 | endless | 1.3 | 7,109 | 0 |
| [p3](sale-stairs-p3-a1.json.gz), one processor | a | 3,250 | 3,778 | 2,781 | 1,907 | endless | 1.6 | 29 | 0 |
| [p4](sale-stairs-p4-a1.json.gz) | a | 4,991 | 4,408 | 3,542 | 1,733 | 28,370 | 2.0 | 0 | 0 |
| [p4](sale-stairs-p4-a2.json.gz), no huge pages | a | 4,986 | 5,973 | 5,406 | 1,442 | 1,992 | 1.2 | 138 | 0 |
| [p6](sale-stairs-p6-a1.json.gz), no huge pages | a | 6,300 | 7,747 | 9,050 | 2,649 | 680 | 2.0 | 0 | 0 |
| [p7](sale-stairs-p7-a1.json.gz), no huge pages | a | 6,302 | 7,079 | 8,443 | 5,596 | 1,647 | 2.0 | 0 | 0 |
| [p7](sale-stairs-p7-b2.json.gz), no pace | b | 6,022 | 5,243 | 4,644 | 1,857 | 14,847 | 22.6 | 3,074 | 0 |
| [p7](sale-stairs-p7-a3.json.gz), polls of 40 and 80 ms | a | 6,235 | 7,833 | 8,033 | 7,443 | 718 | 3.3 | 0 | 1 |
| [p7](sale-stairs-p7-b4.json.gz) | b | 6,292 | 7,079 | 8,032 | 6,618 | 1,843 | 4.0 | 312 | 0 |
| [f5](sale-stairs-f5-a1.json.gz) | a | 6,378 | 6,660 | 7,033 | 5,126 | 1,672 | 4.4 | 421 | 0 |

## A fault of the sale's holder
| Run | Bed | Fault | Rate | p99 before | In the first 10 s | After them | Writes a second after them |
|---|---|---|---|---|---|---|---|
| [p4](holder-killed-p4-a1.json.gz) | a | killed | 4,000 | 1,974 | 3,533 | 2,884 | 3,429 |
| [p7](holder-killed-p7-a1.json.gz), no huge pages | a | killed | 4,000 | 525 | 1,895 | 852 | 3,308 |
| [p7](holder-paused-p7-a1.json.gz), no huge pages | a | paused | 4,000 | 466 | 2,568 | 405 | 3,211 |
| [p7](holder-stuttering-p7-a1.json.gz), no huge pages | a | stuttering | 4,000 | 440 | 2,181 | 519 | 3,135 |
| [f4](holder-paused-f4-a1.json.gz) | a | paused | 6,400 | 624 | 11,341 | 1,071 | 5,748 |
| [f4](holder-killed-f4-b1.json.gz) | b | killed | 6,400 | 2,422 | 15,226 | 6,840 | 4,917 |
| [f4](holder-stuttering-f4-a1.json.gz) | a | stuttering | 6,400 | 592 | 6,687 | 19,598 | 3,087 |
| [f4](holder-paused-f4-b2.json.gz) | b | paused | 6,400 | 1,769 | 8,291 | 769 | 6,148 |
| [f5](holder-killed-f5-a1.json.gz) | a | killed | 6,400 | 1,620 | 3,792 | 9,105 | 3,754 |
| [f5](holder-stuttering-f5-b1.json.gz) | b | stuttering | 6,400 | 561 | 5,574 | 1,733 | 5,382 |
| [f5](holder-killed-f5-b2.json.gz) | b | killed | 6,400 | 485 | 18,902 | 20,256 | 1,784 |
| [f5](holder-paused-f5-a1.json.gz) | a | paused | 6,400 | 679 | 21,213 | 17,555 | 4,528 |
| [f5](holder-paused-f5-b2.json.gz) | b | paused | 6,400 | 14,438 | 26,704 | 20,031 | 5,689 |
| [f5](holder-stuttering-f5-a2.json.gz) | a | stuttering | 6,400 | 679 | 27,780 | 20,370 | 4,930 |
| [p8](holder-killed-p8-b1.json.gz), diverts to a full neighbour too | b | killed | 6,400 | 774 | 23,729 | 9,425 | 4,763 |
| [h1](holder-killed-h1-b1.json.gz) | b | killed | 6,400 | 440 | 6,692 | 1,775 | 5,399 |
| [h1](holder-paused-h1-b1.json.gz) | b | paused | 6,400 | 2,100 | 5,213 | 404 | 5,719 |

## Twelve proxies on two cores
| Run | Bed | Offered in the surge | Checkout p99 before | In the surge | Next 10 s | Next 20 s | At the end |
|---|---|---|---|---|---|---|---|
| [p6](pinned-p6-c1.json.gz) | c | 10,400 | 304 | 518 | 345 | 378 | 352 |
| [p6](pinned-p6-c2.json.gz) | c | 24,000 | 372 | 26,538 | 25,143 | 4,785 | 398 |
| [p7](pinned-p7-d1.json.gz), no pace | d | 24,000 | 148 | 963 | 284 | 152 | 144 |
| [p7](pinned-p7-e2.json.gz), 640 refusals, oldest first, no pace | e | 24,000 | 346 | endless | endless | 17,469 | 367 |
| [p7](pinned-p7-c3.json.gz), 640 refusals, no pace | c | 24,000 | 303 | 16,405 | 9,587 | 334 | 235 |
| [p7](pinned-p7-d4.json.gz), 640 refusals, no pace | d | 24,000 | 147 | 746 | 298 | 152 | 153 |
| [p7](pinned-p7-c5.json.gz), no pace | c | 24,000 | 315 | endless | 24,982 | 3,657 | 310 |
| [p7](pinned-p7-e6.json.gz), 64 refusals, no pace | e | 24,000 | 379 | endless | endless | 26,919 | 2,065 |
| [p7](pinned-p7-e7.json.gz), any number of refusals | e | 24,000 | 319 | 29,991 | 21,977 | 372 | 229 |
| [p7](pinned-p7-d8.json.gz), any number of refusals | d | 38,900 | 317 | 28,394 | 21,408 | 7,086 | 304 |
| [p7](pinned-p7-c9.json.gz), any number of refusals | c | 24,000 | 341 | endless | endless | 20,561 | 380 |
| [p7](pinned-p7-e10.json.gz), 512 refusals | e | 24,000 | 214 | 15,492 | 8,108 | 267 | 226 |
| [p7](pinned-p7-d11.json.gz), 512 refusals | d | 38,900 | 476 | endless | endless | 25,714 | 6,298 |
| [p7](pinned-p7-c12.json.gz), 512 refusals | c | 24,000 | 336 | endless | 27,504 | 14,247 | 306 |
| [f4](pinned-f4-e1.json.gz) | e | 7,800 | 274 | 750 | 432 | 310 | 313 |
| [f4](pinned-f4-d2.json.gz) | d | 11,800 | 246 | 483 | 285 | 238 | 224 |
| [f4](pinned-f4-e3.json.gz) | e | 18,000 | 376 | endless | endless | 18,138 | 3,746 |
| [f4](pinned-f4-d4.json.gz) | d | 27,000 | 224 | 20,944 | 20,823 | 1,404 | 301 |
| [f4](pinned-f4-c5.json.gz) | c | 13,000 | 355 | 686 | 414 | 369 | 299 |
| [f4](pinned-f4-c6.json.gz) | c | 30,000 | 344 | endless | endless | 28,902 | 3,737 |
| [h1](pinned-h1-e1.json.gz) | e | 18,000 | 173 | 1,338 | 332 | 228 | 200 |
| [h1](pinned-h1-d2.json.gz) | d | 27,000 | 189 | 13,357 | 12,418 | 875 | 249 |
