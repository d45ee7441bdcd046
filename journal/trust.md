# Trust: proxies are pinned keys, and the authority is for outsiders

*The key has since left the atlas, and can be rotated: see [keepers](keepers.md). The pinned keys stand.*

Three demands pull against each other: any proxy admits joiners and renews certificates with no special machine, a
removed proxy cannot speak, and a clock that jumps by a year breaks no link. Nothing here was measured; the options were
judged by the attacks that `internal/link/attack_test.go` and `internal/trust` now run.

| Option | Why not |
|---|---|
| Ordinary chains with short lives | A clock jump cuts a proxy off, and so does being away past its expiry. Removal waits for expiry |
| The authority's key on a few proxies | Joining and renewal need those few, and the key spreads anyway as they are replaced |
| The key in the atlas, and any chain accepted | A removed proxy keeps the key, makes itself an ID that nobody has seen, and hands out an atlas of its own |
| **The key in the atlas, and only pinned keys accepted** | Chosen |

The price is that a proxy which has just joined is a stranger to one whose atlas is behind. Its certificate therefore
only prompts that proxy to ask a peer that it does know for a newer atlas, while the connection waits. In the test that
took up to 213 ms.

## What remains open
- A removed proxy that kept its atlas has the authority's key. It cannot speak as a proxy, but if it can also intercept
  traffic it can pose as the cluster to clients and to joiners, and so steal their tokens. Wipe the disks of removed
  proxies. The authority cannot be rotated yet.
- A proxy with no link at all for two seconds takes an atlas on the authority's word alone, from whoever answers at the
  address of a proxy that it knew. Without that, one whose acquaintances were all replaced could never return or learn
  that it was removed. Abusing it takes the authority's key, a member's address and cutting the victim off.
- A proxy trusts those that its own atlas trusts, so removal takes effect as the atlas spreads.
- Members are not suspected of lying: a relay could forge a message's origin.
