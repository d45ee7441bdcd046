# A stranded partner's last holder speaks for it

## The problem
A new holder serves nothing until each partner has committed a fence. So a stranded shelf stopped its neighbours ([bug 1307](bugs/bug-1307-a-stranded-shelf-stops-a-neighbour.md)).
That is common, since a shelf's second voter at home is a neighbour's holder. One of the three deaths that strand the one makes the other fail over.

## The wrong guess
Earlier entries say that only the dead know which objects went by express. But the partner's holder knows too, and it often lives: it has only lost its quorum.
Of the six ways to lose a shelf's second voter and two others, three spare its holder.

## Options
| Option | On a good day | Verdict |
|---|---|---|
| Commit each give first | a commit more in a regional checkout | Tried before: 894 ms where 605 are allowed |
| Send each parcel by way of the giver's neighbour | a hop and two messages more | Not built. That neighbour is often the partner's holder anyhow |
| Serve all but the objects that may have gone | nothing | Not built. Any idle object may have gone |
| **The partner's last holder testifies** | a term in each express parcel, and an entry when the partner changes leaders | Chosen |

## Why it is safe
A testimony is worth something only if no other leader of the partner can have taken a parcel, or ever will. So the giver's log names one term, the *door*, and no other takes a parcel whose give is uncommitted.
A term that is over takes nothing more, so its leader need promise nothing, and store nothing.

The leader cannot know which of its takes have committed. It need not: the giver makes each of those gives again, into its outbox. That is the state in which it would be if it had lost none.

That argument first missed that a testimony outlives the fence which makes it void ([bug 2590](bugs/bug-2590-a-stale-testimony-makes-a-second-copy.md)). So the giver now hears all its partners before it gives anything again.

`spec/parcels.pml`, which has only one partner, has the rest with `DOORS`. It holds with two failovers and an operation (4.7 million states), and with a retirement (5.7 million). It fails without the door, without the new gives, and if any term may testify.
The searches with four failovers, and with a backup and an operation, did not end in 500 s on a busy machine.

## What it costs
A giver that has heard of no term of its partner [guesses the first, and asks](bugs/bug-2591-a-first-term-makes-no-door.md).
After a partner changes leaders, gives to it are ordinary for one commit. A parcel that meets the wrong term waits for its give, and for a round trip.
A shelf still waits if [both holders have died](bugs/bug-2504-two-dead-holders.md), or if an object in doubt was only passing through it, is out as a guest, or is claimed twice.
