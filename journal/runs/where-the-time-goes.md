# Where the time goes in a record sale

## The question, written before any machine was started
`record-sale` needs about 330 cores for its proxies alone, so 32 cannot play it. The last runs on 400 proxies, of d5a93777, said how long checkouts took, but not on what.

**On 400 real proxies, which stages make up a typical checkout and the slowest 1%, and what are the proxies doing meanwhile?**
One run answers that before the holder and the client path are rebuilt, and one more afterwards. The fleet is the smallest that [the lab's rule](../../lab/README.md#over-many-machines) allows.
