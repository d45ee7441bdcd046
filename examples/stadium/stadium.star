"""Sells the best seats of a whole stadium, in one request and one commit.

A block is {"rank": 3, "width": 20, "taken": [8, 0, 0]}, with the seats taken in each of its rows.
A row scores its block's rank plus its own number, and the lowest score is the best.
The plan is a list with the score of each block's best row, so that a sale needs only one block.
"""

PARTY = 4  # the most seats in one sale. A row with fewer left is not on offer
FULL = 1 << 30  # the score of a block with no row on offer

allow_call(
    "best",
    write = ["tickets/{sub}@*", "stadium/{e}/plan@{r}"],
    need_write = ["stadium/{e}/block/*@{r}"],
)

signature(
    "best",
    args = {"seats": range(1, PARTY + 1)},
    result = {"block": "int", "row": "int", "first": "int", "seats": "int"},
    rejects = ["sold out"],
)

def best(objects, args, ctx):
    """Sells the best seats that are side by side."""
    tickets, plan = objects
    count = args["seats"]
    score = min(plan.value)
    if score == FULL:
        reject("sold out")
    number = plan.value.index(score)
    block = ctx.need(write = [plan.key.replace("/plan@", "/block/%d@" % number)])[0].value

    row = score - block["rank"]
    sale = {"block": number, "row": row, "first": block["taken"][row], "seats": count}
    block["taken"][row] += count
    plan.value[number] = _score(block)
    tickets.value.append(sale)
    return sale

def _score(block):
    for row, taken in enumerate(block["taken"]):
        if taken + PARTY <= block["width"]:
            return block["rank"] + row
    return FULL
