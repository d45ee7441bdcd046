"""A ticket shop that shoppers call straight from their browsers. README.md describes the objects."""

MAX_TICKETS = 4  # for one person at one show, held or bought
MAX_ORDERS = 20  # in her history
MAX_TRIES = 20  # holds in a minute. Each leaves a timer behind, and a shelf has room for only so many
PAY_SECONDS = 120

# A person has one account for a show, wherever she signs in, since its key leaves her no choice.
ACCOUNT = "show/{s}/account/{sub}"
DOOR = "show/{s}/door"
SECTION = "show/{s}/section/*"

# This is all that a shopper's token can do.
allow_read("show/*", ACCOUNT, DOOR, SECTION)
allow_call("join", write = [ACCOUNT, DOOR], may_be_absent = [ACCOUNT])
allow_call("hold", write = [ACCOUNT, SECTION])
allow_call("release", write = [ACCOUNT, SECTION])
allow_call("checkout", write = [ACCOUNT])
allow_call("cancel", write = [ACCOUNT])

# When there is not room for all, buying and paying come before holding, and all three before browsing.
priority("checkout", "high")
priority("confirm", "high")

# The rules bind only shoppers. A service token, like the bank's, may name any key under its prefixes
# in any position. So each procedure checks by their keys that its objects are what it takes them for.

def _kind(o):
    """Returns "account", "door" or "section" for such an object of a show, and else None."""
    parts = o.key.split("/")
    return parts[2] if len(parts) > 2 and parts[0] == "show" else None

def _expect(objects, *kinds):
    """Returns the objects, if they are of those kinds and of one show."""
    if len(objects) != len(kinds):
        reject("Name these objects: %s." % ", ".join(kinds))
    for o, kind in zip(objects, kinds):
        if _kind(o) != kind:
            reject("%s is no %s." % (o.key, kind))
        if o.key.split("/")[1] != objects[0].key.split("/")[1]:
            reject("Name the objects of one show.")
    return objects

def _only_follow_ups(ctx):
    if not ctx.scheduled:
        reject("Only follow-ups may call this.")

# The waiting room

def join(objects, args, ctx):
    """Gives a person the next turn at the door, unless she has had one."""
    account, door = _expect(objects, "account", "door")
    if account.value:
        return
    line = door.value
    line["joined"] += 1
    line["last_turn"] = max(line["last_turn"], ctx.now) + line["gap_ms"]
    account.value = {"shopper": ctx.caller["sub"], "place": line["joined"], "admitted": False, "holds": {}, "orders": []}
    ctx.later((line["last_turn"] - ctx.now) / 1000, "storefront.admit", write = [account.key, door.key])

def admit(objects, args, ctx):
    """Lets her in. Her page is watching both objects, so it knows at once."""
    _only_follow_ups(ctx)
    account, door = objects
    account.value["admitted"] = True
    door.value["admitted"] += 1

# Holds

def hold(objects, args, ctx):
    """Sets a seat aside, and schedules its release."""
    account, section = _expect(objects, "account", "section")
    seat, seconds = args["seat"], section.value["hold_seconds"]
    if not account.value["admitted"]:
        reject("It is not your turn yet.")
    if seat not in _seats(section.value):
        reject("There is no such seat.")
    if seat in section.value["taken"]:
        reject("Seat %s has been taken." % seat)
    if _tickets(account.value) >= MAX_TICKETS:
        reject("One person can have %d tickets at most." % MAX_TICKETS)
    tries = [at for at in account.value.get("tries", []) if at > ctx.now - 60000]
    if len(tries) >= MAX_TRIES:
        reject("You have tried many seats. Wait a minute.")
    account.value["tries"] = tries + [ctx.now]
    section.value["taken"][seat] = "held"
    ticket = {"section": section.key, "seat": seat, "price": section.value["price"]}
    account.value["holds"][ctx.id] = {"ticket": ticket, "until": ctx.now + 1000 * seconds}
    ctx.later(seconds, "storefront.release", write = [account.key, section.key], args = {"hold": ctx.id})

def release(objects, args):
    """Gives a seat back. It names the hold, so an old timer cannot end a newer hold on the same seat."""
    account, section = _expect(objects, "account", "section")
    held = account.value["holds"].pop(args["hold"], None)
    if not held or held["ticket"]["section"] != section.key:
        reject("That hold has ended.")
    section.value["taken"].pop(held["ticket"]["seat"])

# Orders

def checkout(objects, args, ctx):
    """Turns a person's holds into an order, and schedules its end in case nobody pays.

    args["holds"] has the IDs of those that she was shown. One may have expired since, or come from another of her windows.
    """
    account = _expect(objects, "account")[0]
    orders = account.value["orders"]
    tickets = [held["ticket"] for held in account.value["holds"].values()]
    if not tickets:
        reject("You are holding no seats.")
    if type(args) == "dict" and "holds" in args and not _are_all_of(args["holds"], account.value["holds"]):
        reject("Your seats have changed, so nothing is ordered. Please look at them again.")
    if _having(orders, "unpaid"):
        reject("Pay for your last order first, or cancel it.")
    if len(orders) == MAX_ORDERS:
        orders.remove(_having(orders, "cancelled", "expired", "refunded")[0])
    total = 0
    for ticket in tickets:
        total += ticket["price"]
    account.value["holds"] = {}
    orders.append({"id": ctx.id, "tickets": tickets, "total": total, "status": "unpaid", "until": ctx.now + 1000 * PAY_SECONDS})
    ctx.later(PAY_SECONDS, "storefront.cancel", write = [account.key], args = {"order": ctx.id})

def _are_all_of(ids, holds):
    return type(ids) == "list" and len(ids) == len(holds) and all([id in ids for id in holds])

def cancel(objects, args, ctx):
    """Ends an unpaid order, because the shopper says so or because its time is up."""
    order = _order(objects[0], args["order"])
    if not order or order["status"] != "unpaid":
        reject("That order is not waiting for payment.")
    order["status"] = "expired" if ctx.scheduled else "cancelled"
    _mark_seats(ctx, order, "free")

def confirm(objects, args, ctx):
    """Takes the bank's word that money has been paid. Each payment buys one order, or is refunded once."""
    account, payment = objects
    if not payment.key.startswith("payment/"):
        reject("%s is no payment." % payment.key)
    if payment.value:
        return payment.value
    order = _order(account, args["order"])
    accepted = order != None and order["status"] == "unpaid" and order["total"] == args["amount"]
    if accepted:
        order["status"] = "paid"
        _mark_seats(ctx, order, "sold")
        ctx.send("storefront-warehouse", {"order": order["id"], "shopper": account.value["shopper"], "tickets": order["tickets"]})
    else:
        if order:
            order["refunded"] = order.get("refunded", 0) + args["amount"]
            if order["status"] in ("cancelled", "expired"):
                order["status"] = "refunded"
        ctx.send("storefront-bank", {"refund": payment.key, "amount": args["amount"]})
    payment.value = {"order": args["order"], "amount": args["amount"], "accepted": accepted}
    return payment.value

def mark(objects, args, ctx):
    """Shows on the map how an order ended. Its seat has stayed held meanwhile, so nobody else has it."""
    _only_follow_ups(ctx)
    taken = objects[0].value["taken"]
    if args["as"] == "free":
        taken.pop(args["seat"])
    else:
        taken[args["seat"]] = args["as"]

def _mark_seats(ctx, order, state):
    # As follow-ups, so that no caller has to name an order's sections, and none can leave one out.
    for ticket in order["tickets"]:
        ctx.later(0, "storefront.mark", write = [ticket["section"]], args = {"seat": ticket["seat"], "as": state})

def _seats(section):
    return [row + str(n + 1) for row, length in section["rows"].items() for n in range(length)]

def _tickets(account):
    ordered = [ticket for order in _having(account["orders"], "unpaid", "paid") for ticket in order["tickets"]]
    return len(ordered) + len(account["holds"])

def _having(orders, *statuses):
    return [order for order in orders if order["status"] in statuses]

def _order(account, id):
    # The bank passes on whatever key the payer gave it, which may be no account at all.
    if _kind(account) != "account" or not account.value:
        return None
    for order in account.value["orders"]:
        if order["id"] == id:
            return order
    return None
