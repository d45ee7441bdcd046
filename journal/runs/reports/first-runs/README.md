One run each, with the real shop, TLS and fsync. [The journal](../../first-runs-of-the-target.md) describes the machines, and says why some failed.
