# The new target on rented machines: the first runs

## The questions, written before any machine was started
The simulator has costs for rounds, syncs and bytes. It has no kernel, TLS, collector, connections or stolen time, and 32 cores carry a tenth of the fleet at a third of its new load.

1. **What does one proxy of `record-sale` take on a rented machine, and can a real holder carry the whole sale?** Those machines send their packets through a tunnel with one thread,
   which was [nearly full](a-saturated-holder.md) under ten proxies at a third of this load. So five proxies to a machine may measure the tunnel and not Fletch. A tenth of the workload already needs more than 32 cores,
   and the whole sale collapsed on them. The smallest fleet that answers is 40 proxies on machines of their own.
2. **Does `record-sale` hold on 400 real proxies,** with its 300,000 streams, and through its holder's death?
3. **Is every checkout answered on 1,000 machines of one core,** in `peak`, `hot-block` and `churn`? When it was last tried, on 400, `hot-block` [needed two](full-scale.md).
   Whether one such core, less its tunnel and its host's share, can hold the block does not take 1,000 to answer, so 50 come first, each with the load that it would have among 1,000.
