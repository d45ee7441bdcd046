"""The storefront's tests. `fletch test examples/storefront` runs them."""

SHOW = read_json("show.json")
DOOR = "show/aurora/door"
FRONT = "show/aurora/section/front"
BALCONY = "show/aurora/section/balcony"
WAREHOUSE, BANK = "storefront-warehouse", "storefront-bank"

def setup(t):
    for key, value in SHOW.items():
        t.put(key, value)

def account(name):
    return "show/aurora/account/" + name

def let_in(t, *names):
    for name in names:
        t.call("storefront.join", write = [account(name), DOOR], user = name)
    t.advance(seconds = 3 * len(names))

def hold(t, name, seat, section = FRONT):
    t.call("storefront.hold", write = [account(name), section], args = {"seat": seat}, user = name)

def cannot_hold(t, reason, name, seat, section = FRONT):
    t.rejects(reason, "storefront.hold", write = [account(name), section], args = {"seat": seat}, user = name)

def hold_id(t, name, seat):
    for id, held in t.get(account(name))["holds"].items():
        if held["ticket"]["seat"] == seat:
            return id
    return ""

def orders(t, name):
    return t.get(account(name))["orders"]

def order(t, name, *seats):
    """Holds some seats at the front, checks out, and returns the order."""
    for seat in seats:
        hold(t, name, seat)
    t.call("storefront.checkout", write = [account(name)], user = name)
    return orders(t, name)[-1]

def cancel(t, name, o):
    t.call("storefront.cancel", write = [account(name)], args = {"order": o["id"]}, user = name)

def pay(t, payment, name, o):
    """Is the bank's call."""
    t.call("storefront.confirm", write = [account(name), "payment/" + payment], args = {"order": o["id"], "amount": o["total"]})

# The door and the holds

def test_the_door_admits_one_at_a_time_and_in_turn(t):
    cannot_hold(t, "no such object", "ann", "A1")
    for name in ["ann", "bob", "ann", "cat"]:
        t.call("storefront.join", write = [account(name), DOOR], user = name)
    for place, name in enumerate(["ann", "bob", "cat"], 1):
        t.equal(t.get(account(name))["place"], place)
        t.advance(seconds = 2.999)
        cannot_hold(t, "not your turn", name, "A1")
        t.advance(seconds = 0.001)
        hold(t, name, "H%d" % place, BALCONY)

def test_a_hold_lasts_a_minute_whatever_older_timers_do(t):
    let_in(t, "ann", "bob")
    hold(t, "ann", "A1")
    t.advance(seconds = 30)
    t.call("storefront.release", write = [account("ann"), FRONT], args = {"hold": hold_id(t, "ann", "A1")}, user = "ann")
    hold(t, "ann", "A1")
    t.advance(seconds = 59.999)
    cannot_hold(t, "taken", "bob", "A1")
    t.advance(seconds = 0.001)
    t.rejects("no seats", "storefront.checkout", write = [account("ann")], user = "ann")
    hold(t, "bob", "A1")

def test_four_tickets_count_holds_and_orders(t):
    let_in(t, "ann")
    pay(t, "1", "ann", order(t, "ann", "A1"))
    unpaid = order(t, "ann", "A2", "A3")
    hold(t, "ann", "H1", BALCONY)
    cannot_hold(t, "at most", "ann", "H2", BALCONY)
    cancel(t, "ann", unpaid)
    hold(t, "ann", "H2", BALCONY)

# Every way in which a payment ends

def ending(t, after, payments):
    """Has an order paid some seconds after its checkout, and tells what has come of that an hour later."""
    let_in(t, "ann")
    o = order(t, "ann", "A1", "A2")
    t.equal(o["total"], 24000)
    t.advance(seconds = after)
    for payment in payments:
        pay(t, payment, "ann", o)
    t.advance(hours = 1)
    seat = t.get(FRONT)["taken"].get("A2", "free")
    return {"order": orders(t, "ann")[0]["status"], "seat": seat, "delivered": len(t.sent(WAREHOUSE)), "refunds": len(t.sent(BANK))}

def test_an_order_is_paid_in_time(t):
    t.equal(ending(t, 119, ["1"]), {"order": "paid", "seat": "sold", "delivered": 1, "refunds": 0})

def test_a_payment_is_confirmed_twice(t):
    t.equal(ending(t, 119, ["1", "1"]), {"order": "paid", "seat": "sold", "delivered": 1, "refunds": 0})

def test_an_order_is_paid_twice(t):
    t.equal(ending(t, 119, ["1", "2", "1", "2"]), {"order": "paid", "seat": "sold", "delivered": 1, "refunds": 1})

def test_an_order_tells_how_much_has_been_refunded(t):
    let_in(t, "ann")
    o = order(t, "ann", "A1")
    pay(t, "short", "ann", dict(o, total = 500))
    for payment in ["1", "2", "2", "3"]:
        pay(t, payment, "ann", o)
    t.equal([orders(t, "ann")[0][field] for field in ["status", "refunded"]], ["paid", 500 + 2 * 12000])

def test_an_order_has_the_seats_that_she_was_shown_or_none(t):
    let_in(t, "ann")
    hold(t, "ann", "A1")
    t.advance(seconds = 8)
    hold(t, "ann", "A2")
    shown = [hold_id(t, "ann", "A2"), hold_id(t, "ann", "A1")]
    for holds in [shown[:1], [shown[0], 7], "all"]:
        t.rejects("have changed", "storefront.checkout", write = [account("ann")], args = {"holds": holds}, user = "ann")
    t.advance(seconds = t.get(FRONT)["hold_seconds"] - 8)
    t.rejects("have changed", "storefront.checkout", write = [account("ann")], args = {"holds": shown}, user = "ann")
    t.call("storefront.checkout", write = [account("ann")], args = {"holds": shown[:1]}, user = "ann")
    t.equal([ticket["seat"] for ticket in orders(t, "ann")[0]["tickets"]], ["A2"])

def test_an_order_is_never_paid(t):
    t.equal(ending(t, 119, []), {"order": "expired", "seat": "free", "delivered": 0, "refunds": 0})

def test_an_order_is_paid_late(t):
    t.equal(ending(t, 120, ["1"]), {"order": "refunded", "seat": "free", "delivered": 0, "refunds": 1})

def test_a_late_payment_is_confirmed_twice(t):
    t.equal(ending(t, 120, ["1", "1"]), {"order": "refunded", "seat": "free", "delivered": 0, "refunds": 1})

# Cheating

def test_a_shopper_with_a_valid_token_gains_nothing_by_lying(t):
    let_in(t, "ann", "eve")
    own, anns = account("eve"), account("ann")
    anns_order, unpaid = order(t, "ann", "A1"), order(t, "eve", "A2")
    hold(t, "ann", "A3")
    hold(t, "eve", "A4")
    t.put("show/other/section/front", t.get(FRONT))
    before = [t.objects(), t.pending()]

    for reason, function, write, args in [
        ("no rule", "confirm", [own, "payment/1"], {"order": unpaid["id"], "amount": unpaid["total"]}),
        ("no rule", "admit", [own, DOOR], None),
        ("no rule", "mark", [FRONT], {"seat": "A1", "as": "free"}),
        ("only to", "join", [own + "@tokyo", DOOR], None),  # a second account, for four more tickets
        ("only to", "join", [own + "2", DOOR], None),
        ("only to", "join", ["show/other/account/eve", DOOR], None),
        ("only to", "hold", [anns, FRONT], {"seat": "A5"}),
        ("only to", "hold", [own, "show/other/section/front"], {"seat": "A5"}),
        ("only to", "release", [anns, FRONT], {"hold": hold_id(t, "ann", "A3")}),
        ("only to", "cancel", [anns], {"order": anns_order["id"]}),
    ]:
        t.refuses(reason, "storefront." + function, write = write, args = args, user = "eve")
    for reason, function, write, args in [
        ("no such object", "join", ["show/other/account/eve", "show/other/door"], None),
        ("no such object", "hold", [own, FRONT + "@tokyo"], {"seat": "A5"}),
        ("no such seat", "hold", [own, BALCONY], {"seat": "A5"}),  # at the balcony's price
        ("no such seat", "hold", [own, FRONT], {"seat": "A01"}),
        ("no such seat", "hold", [own, FRONT], {"seat": ["A5", "A6"]}),
        ("taken", "hold", [own, FRONT], {"seat": "A1"}),
        ("has ended", "release", [own, FRONT], {"hold": hold_id(t, "ann", "A3")}),
        ("has ended", "release", [own, BALCONY], {"hold": hold_id(t, "eve", "A4")}),
        ("not waiting", "cancel", [own], {"order": anns_order["id"]}),
        ("last order", "checkout", [own], {"total": 1}),
    ]:
        t.rejects(reason, "storefront." + function, write = write, args = args, user = "eve")
    t.equal([t.objects(), t.pending()], before)

    keys = [own, FRONT, DOOR, "show/aurora", anns, "payment/1"]
    t.equal([key for key in keys if t.may_read(key, user = "eve")], [own, FRONT, DOOR, "show/aurora"])
    t.true("ann" not in str([t.get(FRONT), t.get(DOOR)]), "what everybody may read names no shopper")

def test_a_shopper_gains_nothing_by_lying_to_the_bank(t):
    let_in(t, "eve")
    o = order(t, "eve", "A1")
    pay(t, "cheap", "eve", dict(o, total = 1))
    pay(t, "stray", "nobody", o)
    t.call("storefront.confirm", write = [FRONT, "payment/odd"], args = {"order": o["id"], "amount": o["total"]})
    cancel(t, "eve", o)
    t.advance()

    # She can work out her next order's ID. A payment that was refunded before the order existed must not buy it later.
    pay(t, "early", "eve", dict(o, id = "her guess"))
    order(t, "eve", "A1")
    hers = t.get(account("eve"))
    guessed = hers["orders"][-1]
    guessed["id"] = "her guess"
    t.put(account("eve"), hers)
    pay(t, "early", "eve", guessed)
    t.equal(t.sent(WAREHOUSE), [])
    t.equal([message["refund"] for message in t.sent(BANK)], ["payment/cheap", "payment/stray", "payment/odd", "payment/early"])

    pay(t, "honest", "eve", guessed)
    t.rejects("not waiting", "storefront.cancel", write = [account("eve")], args = {"order": guessed["id"]}, user = "eve")

def test_a_service_token_cannot_pass_one_object_off_as_another(t):
    """Its prefixes say which keys it may name, but not in which position."""
    let_in(t, "ann", "bob")
    anns, o = account("ann"), order(t, "ann", "A1")
    hold(t, "ann", "A2")
    for key in ["show/other/section/front", "scratch/section/front", "show/aurora/copy/front"]:
        t.put(key, t.get(FRONT))
    t.put("payment/forged", t.get(anns))
    before = [t.objects(), t.pending()]

    payment = {"order": o["id"], "amount": o["total"]}
    for reason, function, write, args in [
        ("no payment", "confirm", ["payment/1", anns], payment),  # would return her account
        ("no payment", "confirm", ["payment/1", account("cat")], payment),  # would keep cat from ever joining
        ("no payment", "confirm", [anns, "show/aurora/account/payment/1"], payment),
        ("follow-ups", "mark", [FRONT], {"seat": "A1", "as": "free"}),
        ("follow-ups", "admit", [anns, DOOR], None),
        ("no account", "join", ["payment/1", DOOR], None),
        ("no door", "join", [account("cat"), FRONT], None),
        ("no account", "hold", ["payment/forged", FRONT], {"seat": "A3"}),
        ("no section", "hold", [anns, "scratch/section/front"], {"seat": "A3"}),
        ("no section", "hold", [anns, "show/aurora/copy/front"], {"seat": "A3"}),
        ("one show", "hold", [anns, "show/other/section/front"], {"seat": "A3"}),
        ("no account", "release", ["payment/forged", FRONT], {"hold": hold_id(t, "ann", "A2")}),
        ("no account", "checkout", ["payment/forged"], None),
        ("not waiting", "cancel", ["payment/forged"], {"order": o["id"]}),
    ]:
        t.rejects(reason, "storefront." + function, write = write, args = args)
    t.equal([t.objects(), t.pending()], before)

    t.call("storefront.confirm", write = ["payment/forged", "payment/1"], args = payment)
    t.equal(t.sent(WAREHOUSE), [])
    t.equal(t.sent(BANK), [{"refund": "payment/1", "amount": o["total"]}])

def test_a_history_stays_short_and_keeps_what_was_paid(t):
    let_in(t, "eve")
    pay(t, "1", "eve", order(t, "eve", "A1"))
    for _ in range(50):
        order(t, "eve", "A2")
        t.advance(minutes = 2)
    t.equal(len(orders(t, "eve")), 20)
    t.equal(orders(t, "eve")[0]["status"], "paid")

def test_a_shopper_cannot_pile_up_timers(t):
    let_in(t, "eve")
    for _ in range(3000):
        if t.try_call("storefront.hold", write = [account("eve"), FRONT], args = {"seat": "A1"}, user = "eve").ok:
            cancel(t, "eve", order(t, "eve"))
            t.true(len(t.pending()) <= 100, "she has few follow-ups pending")
        t.advance(seconds = 0.1)
    t.advance(minutes = 1)
    hold(t, "eve", "A1")

# Follow-ups have no order and may be late, so here they run whenever the seed picks them.

NAMES = ["ann", "bob", "cat"]

def test_seats_and_money_add_up_in_any_order(t):
    let_in(t, *NAMES)
    paid = {}
    for _ in range(150):
        do_anything(t, t.choice(NAMES), paid)
        claimed_seats(t)
    t.advance(hours = 1)

    sold = claimed_seats(t)
    t.equal(t.get(FRONT)["taken"], {seat: "sold" for seat in sold})
    t.equal(sorted([ticket["seat"] for message in t.sent(WAREHOUSE) for ticket in message["tickets"]]), sorted(sold))
    kept = 0
    for amount in paid.values() + [-message["amount"] for message in t.sent(BANK)]:
        kept += amount
    t.equal(kept, 12000 * len(sold), "the money kept")

def do_anything(t, name, paid):
    own, seat = account(name), "A%d" % t.choice(range(1, 9))
    o = t.choice(([{"id": "", "total": 0}] + orders(t, name))[-2:])
    action = t.choice(["hold", "hold", "hold", "release", "checkout", "cancel", "pay", "wait", "wait", "wait"])
    if action == "hold":
        t.try_call("storefront.hold", write = [own, FRONT], args = {"seat": seat}, user = name)
    elif action == "release":
        t.try_call("storefront.release", write = [own, FRONT], args = {"hold": hold_id(t, name, seat)}, user = name)
    elif action == "checkout":
        t.try_call("storefront.checkout", write = [own], user = name)
    elif action == "cancel":
        t.try_call("storefront.cancel", write = [own], args = {"order": o["id"]}, user = name)
    elif action == "pay":
        payment = name + o["id"] + t.choice(["a", "b"])
        paid[payment] = o["total"]
        pay(t, payment, name, o)
    elif t.pending():
        t.set_time(max(t.now, t.choice(t.pending())["due"]))
        t.step()

def claimed_seats(t):
    """Demands that no seat is two people's or is free on the map, and that nobody has over four."""
    seats = []
    for name in NAMES:
        hers = t.get(account(name))
        tickets = [held["ticket"] for held in hers["holds"].values()]
        tickets += [ticket for o in hers["orders"] if o["status"] in ("unpaid", "paid") for ticket in o["tickets"]]
        t.true(len(tickets) <= 4, name + " has four tickets at most")
        for ticket in tickets:
            t.true(ticket["seat"] not in seats, ticket["seat"] + " is one person's")
            t.true(ticket["seat"] in t.get(FRONT)["taken"], ticket["seat"] + " is taken on the map")
            seats.append(ticket["seat"])
    return seats
