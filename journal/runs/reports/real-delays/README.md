# Delays from the network itself
`peak.json --regions 8 --scale 0.2 --seconds 0.6 --no-delays --generators 0` with TLS, once each: 80 proxies on eight virtual machines of eight cores, each with one region and its load generator.
The network between the machines had the round trips of `world.json`, and packets of up to 60,000 bytes. In `lossy` it also added up to 5 ms to each packet, and lost 0.5% of them, in each direction.

Each generator has its own clock, and the runner is up to 158 ms away. So the checker could order two operations of different regions only if they were 160 ms apart. [The journal](../../../real-delays.md) has the figures.
