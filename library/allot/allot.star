"""Allotments: a block lends seats to objects near its buyers. docs/allotments.md is the manual.

A free seat is always in exactly one place: the block, an allotment, or the arguments of a
follow-up between the two. No call names both a block and an allotment, so neither travels.

The block alone decides. It sends an allotment a *grant*, of a limit and perhaps some seats, and
sends it no other until it has replied. The reply brings back the seats that were over the
limit. An allotment with the limit 0 is closed: it has no seats, and takes none from carts. So when
all limits are 0 and all replies are in, every free seat is in the block, and only then may the
shop say "sold out".

Follow-ups run exactly once, in any order. One that carries seats never rejects, since that would
drop them.
"""

# As in the shop.
MAX_SEATS = 10
MAX_HOLDS = 8
DIGITS = "0123456789abcdef"

MAX_REGIONS = 64  # a call may schedule no more follow-ups

# The terms on which a block lends, each as its default, its lowest and its highest value.
TERMS = {
    "percent": (50, 0, 90),  # of the unsold seats that are lent
    "least": (4, 1, 1000),  # seats, below which an allotment is closed
    "most": (1000000, 1, 1000000),  # seats in one allotment
    "report_after": (5, 0, 3600),  # seconds for which an allotment keeps its totals
}

# Every region counts as having taken this many seats, so that a few early sales decide nothing.
HEAD_START = 20

ASK_THE_BLOCK = "ask the block"

# Buyers. Each call is the shop's own, with allotments in place of blocks. What it rejects with
# ASK_THE_BLOCK is to be asked of the shop.

CART = "cart/{sub}@*"
ALLOTMENT = "event/{e}/allotment/*@{r}"
PRICE_COPY = "event/{e}/price-copy@{r}"

allow_call("hold", write = [CART, ALLOTMENT], may_be_absent = [ALLOTMENT])
allow_call("release", write = [CART, ALLOTMENT], may_be_absent = [ALLOTMENT])
allow_call("checkout", write = [CART, many(ALLOTMENT)], read = [PRICE_COPY], may_be_absent = [ALLOTMENT, PRICE_COPY])
allow_read("event/*/allotment/*", "event/*/price-copy@*")

def hold(objects, args, ctx):
    """Sets the best free seats of an allotment aside for a cart."""
    cart, o = _cart(objects[0]), objects[1]
    allotment = _allotment(o)
    count = _seat_count(args)
    block, holds = allotment["block"], cart["holds"]
    if block not in holds:
        if len(holds) >= MAX_HOLDS:
            reject("too many holds")
        holds[block] = {"count": 0, "seats": []}
    held = holds[block]
    if held["count"] + count > MAX_SEATS:
        reject("too many seats")
    seats = _take(allotment, count)
    allotment["held"] += count
    held["count"] += count
    held["seats"] += seats
    _note_change(o, ctx)
    return {"block": block, "count": count, "seats": seats}

def reserve(objects, args, ctx):
    """Is a hold that is released after args["seconds"], unless it has been bought by then."""
    ctx.later(args["seconds"], "allot.expire", write = [o.key for o in objects])
    return hold(objects, args, ctx)

def release(objects, args, ctx):
    """Puts all that a cart holds of a block into an allotment, wherever it came from."""
    cart, o = _cart(objects[0]), objects[1]
    allotment = _allotment(o)
    held = cart["holds"].pop(allotment["block"], None) or reject("nothing held")
    if allotment["limit"] == 0:
        reject(ASK_THE_BLOCK)
    allotment["held"] -= held["count"]
    _put(allotment, held["count"], held["seats"])
    _note_change(o, ctx)
    return {"block": allotment["block"], "count": held["count"], "seats": held["seats"]}

def checkout(objects, args, ctx):
    """Buys args["seats"] of each allotment outright, or else what the cart holds of its block."""
    if len(objects) < 3:
        reject("a checkout needs a cart, an allotment and a copy of the prices")
    cart, copy = _cart(objects[0]), objects[-1]
    outright = _seat_count(args) if args else 0
    lines, total = [], 0
    for o in objects[1:-1]:
        allotment = _allotment(o)
        if copy.key != allotment["prices"]:
            reject("the prices of %s are in %s" % (o.key, allotment["prices"]))
        price = (copy.value or reject(ASK_THE_BLOCK))["tiers"][allotment["tier"]]
        if outright:
            count, seats = outright, _take(allotment, outright)
        else:
            held = cart["holds"].pop(allotment["block"], None) or reject("nothing held")
            count, seats = held["count"], held["seats"]
            allotment["held"] -= count
        allotment["sold"] += count
        allotment["revenue"] += count * price
        cart["tickets"] += count
        total += count * price
        lines.append({"block": allotment["block"], "count": count, "price": price, "seats": seats})
        _note_change(o, ctx)
    cart["orders"] += 1
    cart["spent"] += total
    return {"total": total, "lines": lines}

def _cart(o):
    return o.key[:5] == "cart/" and o.value or reject("no such cart")

def _allotment(o):
    if o.key[:6] != "event/" or "/allotment/" not in o.key:
        reject("no such allotment")
    return o.value or reject(ASK_THE_BLOCK)

def _seat_count(args):
    count = args["seats"]
    if type(count) != "int" or count < 1 or count > MAX_SEATS:
        reject("ask for 1 to %d seats" % MAX_SEATS)
    return count

def _take(allotment, count):
    """Takes the lowest free seats and returns their numbers, if they have any."""
    if allotment["free"] < count:
        reject(ASK_THE_BLOCK)
    allotment["free"] -= count
    seats = allotment["seats"]
    allotment["seats"] = seats[count:]
    return seats[:count]

def _put(allotment, count, seats):
    allotment["free"] += count
    if seats:
        allotment["seats"] = sorted(allotment["seats"] + seats)

def _note_change(o, ctx):
    """Sees to it that the block hears of a change: at once if the allotment is running low."""
    allotment = o.value
    if allotment["free"] < allotment["low"]:
        allotment["low"] = 0  # the block's next grant sets it again
        _send_report(allotment, ctx, None)
    elif not allotment["report_due"]:
        allotment["report_due"] = True
        ctx.later(allotment["report_after"], "allot.report", write = [o.key])

# The box office.

def open_event(objects, args, ctx):
    """Gives each of args["regions"] a copy of a price book. The shop's reprice keeps them current."""
    o = objects[0]
    book = o.key[:6] == "event/" and _plain(o.key).endswith("/prices") and o.value or reject("no such prices")
    regions = args["regions"]
    if type(regions) != "list" or not regions or any([type(region) != "string" for region in regions]):
        reject("regions is a list of names")
    copies = book.setdefault("copies", {})
    for region in regions:
        copies[region] = _plain(o.key).removesuffix("prices") + "price-copy@" + region
    if len(copies) > MAX_REGIONS:
        reject("an event has allotments in at most %d regions" % MAX_REGIONS)
    for key in copies.values():
        ctx.later(0, "allot.copy_prices", write = [key], args = {"revision": book["revision"], "tiers": book["tiers"]})
    o.value = book
    return {"regions": copies.keys()}

def open_block(objects, args, ctx):
    """Has a block lend to each region of its event, on the terms in args. It may be called again."""
    if len(objects) != 3:
        reject("name a block, and read its counter and its price book")
    o, counter, book = objects
    block = _block(o)
    event = o.key[:o.key.index("/block/")]
    if _plain(counter.key) != event + "/counter" or not counter.value:
        reject("no counter for " + o.key)
    if _plain(book.key) != event + "/prices" or "copies" not in (book.value or {}):
        reject("no price book for %s that open_event has been called on" % o.key)
    block["terms"] = _terms(args or {})
    block["counter"] = counter.key
    block.setdefault("lent", 0)
    block.setdefault("allotments", {})
    for region in book.value["copies"]:
        _loan(block, region)
    _lend(o, ctx, MAX_REGIONS)
    return block["terms"]

def close_block(objects, args, ctx):
    """Calls all of a block's seats home. They are there once its "open_allotments" is 0."""
    block = _block(objects[0])
    block.get("terms", None) or reject("it lends nothing")
    block["terms"]["percent"] = 0
    _lend(objects[0], ctx, MAX_REGIONS)

def _plain(key):
    """Returns a key without its region."""
    return key.partition("@")[0]

def _block(o):
    return o.key[:6] == "event/" and "/block/" in o.key and o.value or reject("no such block")

def _terms(args):
    terms = {name: default for name, (default, _, _) in TERMS.items()}
    for name, value in args.items():
        _, lowest, highest = TERMS.get(name) or reject("no term %s: try %s" % (name, ", ".join(TERMS)))
        if type(value) != "int" or value < lowest or value > highest:
            reject("%s is %d to %d" % (name, lowest, highest))
        terms[name] = value
    return terms

# Follow-ups at an allotment.

def copy_prices(objects, args, ctx):
    """Brings a copy of a price book up to date, unless newer prices have overtaken these."""
    _only_follow_ups(ctx)
    o = objects[0]
    if o.value and o.value["revision"] > args["revision"]:
        reject("it has newer prices")
    o.value = {"kind": "price-copy", "revision": args["revision"], "tiers": args["tiers"]}

def receive(objects, grant, ctx):
    """Takes a block's grant, and replies with the seats that are over its limit."""
    _only_follow_ups(ctx)
    o = objects[0]
    allotment = o.value or {"kind": "allotment", "free": 0, "seats": [], "held": 0, "sold": 0, "revenue": 0, "report_due": False}
    allotment.update(grant["settings"])
    _put(allotment, grant["count"], grant["seats"])
    kept = min(allotment["free"], allotment["limit"])
    returned = {"count": allotment["free"] - kept, "seats": allotment["seats"][kept:]}
    allotment["free"] = kept
    allotment["seats"] = allotment["seats"][:kept]
    _send_report(allotment, ctx, returned)
    o.value = allotment

def expire(objects, args, ctx):
    """Releases a hold at its allotment, or at its block if that allotment has been closed since."""
    _only_follow_ups(ctx)
    cart, allotment = _cart(objects[0]), _allotment(objects[1])
    if allotment["limit"] > 0 or allotment["block"] not in cart["holds"]:
        return release(objects, args, ctx)
    ctx.later(0, "shop.release", write = [objects[0].key, allotment["block"]])

def report(objects, args, ctx):
    """Sends an allotment's totals home, unless they have gone already."""
    _only_follow_ups(ctx)
    allotment = objects[0].value or reject("no such allotment")
    allotment["report_due"] = False
    if allotment["held"] or allotment["sold"]:
        _send_report(allotment, ctx, None)

def _send_report(allotment, ctx, returned):
    """Moves an allotment's totals into a report. Only the reply to a grant has returned seats."""
    write = [allotment["block"]] + ([allotment["counter"]] if allotment["sold"] else [])
    news = {"region": allotment["region"], "returned": returned}
    for total in ("held", "sold", "revenue"):
        news[total] = allotment[total]
        allotment[total] = 0
    ctx.later(0, "allot.settle", write = write, args = news)

def _only_follow_ups(ctx):
    if not ctx.scheduled:
        reject("only follow-ups may call this")

# Follow-ups at a block.

def settle(objects, news, ctx):
    """Books an allotment's report."""
    _only_follow_ups(ctx)
    block = objects[0].value
    loan = _loan(block, news["region"])
    taken = news["held"] + news["sold"]
    loan["taken"] += taken
    _adjust_stock(block, loan, -taken)
    block["held"] += news["held"]
    block["sold"] += news["sold"]
    if news["sold"]:
        counter = objects[1].value
        counter["sold"] += news["sold"]
        counter["revenue"] += news["revenue"]
    returned = news["returned"]
    if returned == None:
        _lend(objects[0], ctx, MAX_REGIONS)
        return
    loan["pending"] = False
    _adjust_stock(block, loan, -returned["count"])
    _take_back(block, returned["count"], returned["seats"])

    # A chain of follow-ups may go on for ever, but may not keep forking. So a reply leads to one
    # grant at most, whose own reply carries on with whatever is left to do.
    _lend(objects[0], ctx, 1)

def review(objects, args, ctx):
    """Is scheduled by the shop when its own sales take a block below its "review_below"."""
    _only_follow_ups(ctx)
    _lend(objects[0], ctx, MAX_REGIONS)

def _loan(block, region):
    """Returns what a block knows of an allotment. Its stock is an estimate while a report is on its way."""
    return block["allotments"].setdefault(region, {"stock": 0, "taken": 0, "limit": 0, "low": 0, "pending": False})

def _lend(o, ctx, most_grants):
    """Sends the grants that are due.

    A part of the unsold seats is for lending, and each region's share of it follows its share of
    the sales so far. So allotments shrink as stock falls, and all last about equally long.

    An allotment is left alone until it runs low, unless the block is *short*: it has lost half of
    the part that it keeps. Those with twice their share are then cut back. If the block may have to
    turn a buyer away, or has nothing left to lend, all are closed at once.
    """
    block = o.value
    terms, loans = block["terms"], block["allotments"]
    least = terms["least"]
    unsold = block["free"] + block["lent"]
    lendable = max(unsold - MAX_SEATS, 0) * terms["percent"] // 100
    short_below = max((unsold - lendable) // 2, MAX_SEATS)
    closing = block["free"] < MAX_SEATS or lendable < least
    short = closing or block["free"] < short_below
    taken = 0
    for loan in loans.values():
        taken += max(loan["taken"], 0)

    # A quarter is shared evenly, so that a region which wakes up late finds seats.
    even = max(taken // (3 * len(loans) or 1), HEAD_START)
    whole = taken + even * len(loans)

    for region, loan in loans.items():
        stock, is_open = loan["stock"], loan["limit"] > 0
        low = stock < loan["low"]
        if loan["pending"] or is_open and not low and not short:
            continue
        share = min(lendable * (max(loan["taken"], 0) + even) // whole, terms["most"])
        limit = min(share, stock + (block["free"] - MAX_SEATS) // 2)
        if closing or limit < least:
            limit = 0
        if is_open:
            due = low or limit == 0 or stock >= 2 * limit
        else:
            due = limit > 0 and not short
        if due:
            _send_grant(o, ctx, region, limit)
            most_grants -= 1
        if most_grants == 0:
            break

    # Every buyer who comes to the block has to parse this list, and at the end they all do.
    if lendable < least:
        block["allotments"] = {region: loan for region, loan in loans.items() if loan["limit"] or loan["pending"] or loan["stock"]}

    # These two are all that the shop looks at.
    block["open_allotments"] = len([loan for loan in loans.values() if loan["limit"] or loan["pending"]])
    if closing or not block["open_allotments"]:
        block["review_below"] = 0
    else:
        block["review_below"] = MAX_SEATS if short else short_below
    o.value = block

def _send_grant(o, ctx, region, limit):
    block = o.value
    loan = block["allotments"][region]
    count = max(limit - loan["stock"], 0) if limit else 0
    seats = _take_out(block, count)
    _adjust_stock(block, loan, count)
    loan["limit"] = limit
    loan["low"] = max(limit // 2, block["terms"]["least"]) if limit else 0
    loan["pending"] = True
    event, _, name = _plain(o.key).partition("/block/")
    settings = {
        "region": region,
        "block": o.key,
        "counter": block["counter"],
        "prices": event + "/price-copy@" + region,
        "tier": block["tier"],
        "report_after": block["terms"]["report_after"],
        "limit": limit,
        "low": loan["low"],
    }
    allotment = event + "/allotment/" + name + "@" + region
    ctx.later(0, "allot.receive", write = [allotment], args = {"count": count, "seats": seats, "settings": settings})

def _adjust_stock(block, loan, change):
    loan["stock"] += change
    block["lent"] += change

def _take_out(block, count):
    """Takes a block's lowest free seats, and returns their numbers if they have any."""
    block["free"] -= count
    seats = []
    if "map" not in block or count == 0:
        return seats
    chart = block["map"]
    while len(seats) < count:
        at = len(chart) - len(chart.lstrip("f"))
        bits = DIGITS.index(chart[at])
        for place in range(4):
            if len(seats) < count and not bits & 8 >> place:
                bits |= 8 >> place
                seats.append(4 * at + place + 1)
        chart = chart[:at] + DIGITS[bits] + chart[at + 1:]
    block["map"] = chart
    return seats

def _take_back(block, count, seats):
    block["free"] += count
    for seat in seats:
        chart, at = block["map"], (seat - 1) // 4
        bits = DIGITS.index(chart[at]) & ~(8 >> (seat - 1) % 4)
        block["map"] = chart[:at] + DIGITS[bits] + chart[at + 1:]
