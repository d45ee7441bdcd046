"""The shop's tests. `fletch test examples/shop` runs them."""

load("shop.star", "HOLD_SECONDS", "MAX_HOLD_SECONDS", "MAX_RELEASED", "MAX_SEATS")

BLOCK, COUNTER, PRICES = "event/0/block/0@osaka", "event/0/counter@osaka", "event/0/prices@osaka"
SEATS, PRICE = 24, 9000
NAMES = ["ann", "bob", "cat"]

def cart(name):
    return "cart/%s@osaka" % name

def setup(t):
    t.put(BLOCK, {"kind": "block", "event": 0, "tier": 0, "face": PRICE, "seats": SEATS, "free": SEATS, "held": 0, "sold": 0, "map": "0" * (SEATS // 4)})
    t.put(COUNTER, {"kind": "counter", "event": 0, "sold": 0, "revenue": 0})
    t.put(PRICES, {"kind": "prices", "event": 0, "revision": 0, "tiers": [PRICE]})
    for name in NAMES:
        t.put(cart(name), {"kind": "cart", "holds": {}, "orders": 0, "tickets": 0, "spent": 0, "edits": 0, "note": ""})

# These describe a shopper's calls, for t.call and its kin.

def hold(name, seats, **more):
    return {"procedure": "shop.hold", "write": [cart(name), BLOCK], "args": dict(more, seats = seats), "user": name}

def release(name):
    return {"procedure": "shop.release", "write": [cart(name), BLOCK], "user": name}

def checkout(name, **args):
    return {"procedure": "shop.checkout", "write": [cart(name), BLOCK, COUNTER], "read": [PRICES], "args": args, "user": name}

def test_held_seats_are_bought_at_the_price_of_the_moment(t):
    t.equal(t.call(**hold("ann", 2))["seats"], [1, 2])
    t.equal(t.call(**hold("bob", 1))["seats"], [3])
    t.call("shop.reprice", write = [PRICES], args = {"tiers": [100]})
    t.equal(t.call(**checkout("ann")), {"total": 200, "lines": [{"block": BLOCK, "count": 2, "price": 100, "seats": [1, 2]}], "at": t.now})
    t.advance(hours = 1)
    t.equal([t.get(BLOCK)[field] for field in ["free", "held", "sold", "map"]], [SEATS - 2, 0, 2, "c00000"])

def test_a_picked_seat_goes_to_one_shopper(t):
    t.equal(t.call(**hold("ann", 1, seat = 6))["seats"], [6])
    t.rejects("that seat is taken", **hold("bob", 1, seat = 6))
    for seats, seat in [(2, 7), (1, 0), (1, SEATS + 1), (1, "7")]:
        t.rejects("no such seat", **hold("bob", seats, seat = seat))
    t.call(**release("ann"))
    t.call(**hold("bob", 1, seat = 6))
    t.equal([t.get(BLOCK)[field] for field in ["free", "held", "map"]], [SEATS - 1, 1, "040000"])

def test_a_block_sells_out_until_a_hold_expires(t):
    t.call(**hold("ann", MAX_SEATS))
    t.call(**checkout("bob", seats = MAX_SEATS))
    t.rejects("sold out", **hold("cat", 5))
    t.advance(seconds = HOLD_SECONDS - 0.001)
    t.rejects("sold out", **hold("cat", 5))
    t.advance(seconds = 0.001)
    t.equal(t.call(**hold("cat", 5))["seats"], [1, 2, 3, 4, 5])

def test_a_hold_cannot_be_bought_though_its_timer_is_late(t):
    t.set_time(t.call(**hold("ann", 2))["until"])
    t.rejects("hold expired", **checkout("ann"))
    t.advance()
    t.rejects("nothing held", **checkout("ann"))

def test_an_old_timer_leaves_a_newer_hold_alone(t):
    t.call(**hold("ann", 2))
    t.advance(seconds = HOLD_SECONDS - 1)
    t.call(**release("ann"))
    t.call(**hold("ann", 2))
    t.advance(seconds = 2)
    t.equal(t.call(**checkout("ann"))["lines"][0]["seats"], [1, 2])

def test_a_released_hold_counts_against_its_cart_until_its_time_is_up(t):
    for n in range(MAX_RELEASED):
        t.call(**hold("ann", 1, seconds = 600 if n else 5))
        t.call(**release("ann"))
    t.rejects("too many released holds", **hold("ann", 1))
    t.call(**hold("bob", 1))
    t.call(**checkout("ann", seats = 1))
    t.advance(seconds = 5)
    t.call(**hold("ann", 1))
    t.call(**release("ann"))
    t.rejects("too many released holds", **hold("ann", 1))

def test_a_shopper_can_only_shop(t):
    t.rejects("a hold lasts", **hold("ann", 1, seconds = MAX_HOLD_SECONDS + 1))
    t.rejects("ask for 1 to", **hold("ann", -1))
    t.refuses("only to", **dict(hold("ann", 1), user = "bob"))
    t.refuses("no rule", "shop.reprice", write = [PRICES], args = {"tiers": [1]}, user = "ann")
    t.refuses("no rule", **dict(checkout("ann", seats = 1), procedure = "shop.basket"))
    t.rejects("no such object", **dict(hold("ann", 1), write = ["cart/ann@tokyo", BLOCK]))
    t.equal([key for key in t.objects() if t.may_read(key, "ann")], [cart("ann"), BLOCK, PRICES])

def test_no_seat_is_lost_or_sold_twice_however_late_the_timers_are(t):
    sold = []
    for _ in range(60):
        name = t.choice(NAMES)
        call = t.choice([hold(name, 1), hold(name, 3, seconds = 5), release(name), checkout(name), checkout(name, seats = 1)])
        answer = t.try_call(**call)
        if answer.ok and call["procedure"] == "shop.checkout":
            sold += answer.result["lines"][0]["seats"]
        t.set_time(t.now + t.choice([0, 1000, 4000]))
        if t.choice([True, False]):
            t.step()
    t.advance(minutes = 1)

    block = t.get(BLOCK)
    taken = [n + 1 for n in range(SEATS) if int(block["map"][n // 4], 16) & 8 >> n % 4]
    t.equal(taken, sorted(sold))
    t.equal([block["free"], block["held"], t.get(COUNTER)["revenue"]], [SEATS - len(sold), 0, PRICE * len(sold)])
