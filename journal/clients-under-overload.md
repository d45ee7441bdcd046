# Clients under overload

## The problem
A refusal costs a proxy a good part of what an answer does. Our three clients waited out `Retry-After`, but they had four flaws, which reading them showed.
Their jitter began at 25 ms, so all that were told the same whole second returned together. They slept until their deadline for a turn that lay beyond it.
Of two turns they kept the later told, and not the later due. And each operation had to be refused for itself, so a service sent all that it was offered.

## Waiting for a turn
An operation waits for `Retry-After` and up to a second more, which fills the gap to the next whole second. Near its deadline the jitter takes at most half of what is left.
It then returns to the proxy that gave the turn. If the turn is too late, it fails as soon as no attempt is under way, with the wait in its error.

## What to hold back
A refusal does not say which key was overloaded. We weighed these ways to tell requests apart, and built only the last.

| A kind of request is | Why not |
|---|---|
| its procedure | one sale would hold back the checkouts of all others |
| its first key, or all its keys | a checkout names a cart, so a service would never see one kind twice |
| each key, and the worst decides | a key that all checkouts share, such as a ledger, would take the sale's blame to the others |
| its procedure and priority, with those of its keys and their folders that have been refused ten times | chosen |

A checkout of the sale is then of the kind "hot block and ledger", and another is of the kind "ledger", which has its own count and is being answered.
Folders catch refusals that are spread over many keys, as when a proxy sheds reads. Their price is that a quiet key is held back while most requests for
its folder's other quiet keys are refused. Requests without keys, such as an operator's, are never held back.

## How much
The adaptive throttling of Google's SRE book sends twice what was accepted in the last two minutes. After a spell without answers it sends hardly
a probe, and recovers over several such windows. We kept its balance of one refusal for each answer, and left out the window. A kind has one count, which
a refusal raises and an answer lowers. Each step above ten holds back a twentieth more, and a twentieth is always sent. So 19 answers end the holding back.
So does the passing of the last turn that was given, which is what frees a client that sends little.

What is held back is treated as if a proxy had refused it with the last `Retry-After`. To fail it at once, as the book does, would fail checkouts that have time to wait.
Only a first attempt is held back, since a later one has its turn or settles a doubt. Only the code `overloaded` counts.

`go test -C client -run SparesRefusals -v` offers a model of a holder, which answers 50 a second, a multiple of that for a minute. These are the medians of three runs, with its `times` set to each:

| Offered | Answers, without and with holding back | Refusals, without and with |
|---|---|---|
| 2 times | 4,087; 4,035 | 6,619; 4,848 |
| 5 times | 4,093; 4,049 | 24,455; 10,213 |
| 10 times | 4,097; 4,074 | 54,498; 12,655 |

We had expected one refusal for each answer, and got up to three: probes and operations that have a turn are always sent. None of this was measured on real proxies.
A crowd of browsers gains only the jitter, since each sends too little to be refused ten times.
