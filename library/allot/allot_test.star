"""What docs/allotments.md promises, as buyers and the box office see it. `fletch test library` runs these.

The Go tests beside this file hold back single follow-ups, to show the orders that a seed would seldom draw.
"""

REGIONS = ["osaka", "sydney", "frankfurt"]
BLOCK, COUNTER, PRICES = "event/7/block/0@osaka", "event/7/counter@osaka", "event/7/prices@osaka"
SEATS = 120

def cart(region):
    return "cart/%s-fan@%s" % (region, region)

def allotment(region):
    return "event/7/allotment/osaka/0@" + region

def copy(region):
    return "event/7/price-copy/osaka@" + region

def setup(t):
    t.deploy("../../examples/shop/shop.star")
    t.put(BLOCK, {"kind": "block", "event": 7, "tier": 0, "face": 9000, "seats": SEATS, "free": SEATS, "held": 0, "sold": 0, "map": "0" * (SEATS // 4)})
    t.put(COUNTER, {"kind": "counter", "event": 7, "sold": 0, "revenue": 0})
    t.put(PRICES, {"kind": "prices", "event": 7, "revision": 0, "tiers": [9000]})
    for region in REGIONS:
        t.put(cart(region), {"kind": "cart", "holds": {}, "orders": 0, "tickets": 0, "spent": 0, "edits": 0, "note": ""})
    t.call("allot.open_event", write = [PRICES], args = {"regions": REGIONS})
    t.call("allot.open_block", write = [BLOCK], read = [COUNTER, PRICES])
    t.advance()

def buy(t, region, seats):
    """Asks the allotment, and then the block, as a Buyer does."""
    args, user = {"seats": seats}, region + "-fan"
    answer = t.try_call("allot.checkout", write = [cart(region), allotment(region)], read = [copy(region)], args = args, user = user)
    if answer.reason != "ask the block":
        return answer
    return t.try_call("shop.checkout", write = [cart(region), BLOCK, COUNTER], read = [PRICES], args = args, user = user)

def test_a_buyer_is_served_without_the_block(t):
    before = t.version(BLOCK)
    t.equal(buy(t, "sydney", 2).result["total"], 18000)
    t.equal(t.version(BLOCK), before)

def test_totals_reach_the_counter_after_five_seconds(t):
    buy(t, "sydney", 2)
    t.advance(seconds = 4.999)
    t.equal(t.get(COUNTER)["sold"], 0)
    t.advance(seconds = 0.001)
    t.equal([t.get(COUNTER)["sold"], t.get(COUNTER)["revenue"], t.get(BLOCK)["sold"]], [2, 18000, 2])

def test_every_seat_is_sold_once_before_anybody_hears_sold_out(t):
    sold = []
    for _ in range(10 * SEATS):
        answer = buy(t, t.choice(REGIONS[:2]), 1)  # nobody buys in Frankfurt
        if answer.ok:
            sold += answer.result["lines"][0]["seats"]
        elif answer.reason != "try again":
            t.equal(answer.reason, "sold out")
            break
        if t.choice([True, False]):
            t.step()
    t.equal(sorted(sold), list(range(1, SEATS + 1)))
    t.advance(minutes = 1)
    t.equal([t.get(COUNTER)["sold"], t.get(COUNTER)["revenue"]], [SEATS, 9000 * SEATS])

def test_the_last_prices_win_in_whatever_order_they_arrive(t):
    for price in [100, 200, 300]:
        t.call("shop.reprice", write = [PRICES], args = {"tiers": [price]})
    t.advance()
    t.equal([buy(t, region, 1).result["total"] for region in REGIONS], [300, 300, 300])

def test_closing_a_block_brings_all_its_seats_home(t):
    buy(t, "sydney", 3)
    t.call("allot.close_block", write = [BLOCK])
    t.advance()
    block = t.get(BLOCK)
    t.equal([block["loans"], block["lent"], block["free"], block["sold"]], [0, 0, SEATS - 3, 3])

def test_a_reserve_expires_after_its_allotment_has_closed(t):
    t.call("allot.reserve", write = [cart("sydney"), allotment("sydney")], args = {"seats": 2, "seconds": 60})
    t.call("allot.close_block", write = [BLOCK])
    t.advance(seconds = 59)
    t.equal(t.get(BLOCK)["free"], SEATS - 2)
    t.advance(seconds = 1)
    t.equal([t.get(BLOCK)["free"], t.get(BLOCK)["held"], t.get(cart("sydney"))["holds"]], [SEATS, 0, {}])

def test_only_follow_ups_move_seats(t):
    t.refuses("no rule", "allot.receive", write = [allotment("sydney")], user = "sydney-fan")
    t.rejects("only follow-ups", "allot.receive", write = [allotment("sydney")])
    t.refuses("only to", "allot.hold", write = [cart("osaka"), allotment("osaka")], args = {"seats": 1}, user = "sydney-fan")

def hold(t, region, **args):
    return t.try_call("allot.hold", write = [cart(region), allotment(region)], args = args, user = region + "-fan")

def test_a_hold_ends_like_the_shops(t):
    first, second = hold(t, "sydney", seats = 2).result, hold(t, "sydney", seats = 1, seconds = 30).result
    t.equal([first["until"] - first["at"], second["until"] - second["at"]], [20000, 30000])
    t.advance(seconds = 20)
    t.equal(t.get(cart("sydney"))["holds"][BLOCK]["seats"], second["seats"])
    t.advance(seconds = 10)
    t.equal(t.get(cart("sydney"))["holds"], {})
    t.equal(hold(t, "sydney", seats = 2).result["seats"], first["seats"])
    t.equal(hold(t, "sydney", seats = 1, seconds = 601).reason, "a hold lasts more than 0 seconds, and at most 600")

def test_a_hold_that_has_run_out_is_not_sold_though_its_timer_is_late(t):
    at = hold(t, "sydney", seats = 2).result["at"]
    late = t.get(cart("sydney"))
    late["holds"][BLOCK]["reserves"].values()[0]["until"] = at
    t.put(cart("sydney"), late)
    answer = t.try_call("allot.checkout", write = [cart("sydney"), allotment("sydney")], read = [copy("sydney")])
    t.equal(answer.reason, "hold expired; the time is %d" % at)

def test_a_pick_gets_that_seat_or_none(t):
    near, far = t.get(allotment("sydney"))["seats"][-1], t.get(allotment("osaka"))["seats"][-1]
    t.equal(hold(t, "sydney", seats = 1, seat = near).result["seats"], [near])
    for args in [{"seats": 1, "seat": near}, {"seats": 1, "seat": far}, {"seats": 2, "seat": near - 1}, {"seats": 1, "seat": near - 1.0}]:
        t.equal(hold(t, "sydney", **args).reason, "ask the block")

def test_a_block_that_lends_sells_its_own_seats_by_number(t):
    def pick(seat):
        return t.try_call("shop.hold", write = [cart("sydney"), BLOCK], args = {"seats": 1, "seat": seat})

    t.equal(pick(SEATS).result["seats"], [SEATS])
    t.equal(pick(t.get(allotment("osaka"))["seats"][0]).reason, "that seat is taken or lent")
    t.equal(pick(SEATS + 1).reason, "no such seat")

def test_picks_call_seats_home_when_the_block_runs_short(t):
    for seat in range(SEATS, 0, -1):
        t.call("shop.hold", write = [cart("sydney"), BLOCK], args = {"seats": 1, "seat": seat})
        t.call("shop.checkout", write = [cart("sydney"), BLOCK, COUNTER], read = [PRICES])
        t.advance()
    t.equal(t.get(BLOCK)["sold"], SEATS)

def test_terms_that_lend_little_reach_the_allotments(t):
    terms = t.choice([{"percent": 2, "least": 3, "most": 5}, {"percent": 0, "most": 5}, {"least": 6, "most": 5}])
    t.call("allot.open_block", write = [BLOCK], read = [COUNTER, PRICES], args = terms)
    t.advance()
    t.equal([t.get(allotment(region))["free"] for region in REGIONS], [0, 0, 0])
    t.equal([t.get(BLOCK)["free"], t.get(BLOCK)["loans"]], [SEATS, 0])

def test_prices_arrive_after_a_books_revision_has_gone_back(t):
    earlier = t.get(PRICES)
    for price in [900, 90]:
        t.call("shop.reprice", write = [PRICES], args = {"tiers": [price]})
    t.advance()
    t.put(PRICES, earlier)  # as a revert or a recovery does
    t.call("allot.open_event", write = [PRICES], args = {"regions": REGIONS})
    if t.choice([True, False]):
        t.call("shop.reprice", write = [PRICES], args = {"tiers": [9500]})
    t.advance()
    t.equal([buy(t, region, 1).result["total"] for region in REGIONS], t.get(PRICES)["tiers"] * 3)

def test_prices_arrive_at_a_copy_that_was_imported_from_another_cluster(t):
    for region in REGIONS:
        t.put(copy(region), t.get(copy(region)) | {"as_of": 1000})
    for price in [900, 9500]:
        t.call("shop.reprice", write = [PRICES], args = {"tiers": [price]})
    t.advance()
    t.equal([buy(t, region, 1).result["total"] for region in REGIONS], [9500] * 3)

def test_a_copy_from_another_cluster_takes_prices_whatever_its_version(t):
    for lead in range(3):
        t.put(copy("sydney"), dict(t.get(copy("sydney")), tiers = [13], as_of = t.version(PRICES) + lead))
        t.call("allot.open_event", write = [PRICES], args = {"regions": REGIONS})
        t.advance()
        t.equal(buy(t, "sydney", 1).result["total"], 9000)

def test_a_reverted_price_is_gone_before_the_next_sale(t):
    earlier = t.get(PRICES)
    t.call("shop.reprice", write = [PRICES], args = {"tiers": [90]})
    t.advance(seconds = t.choice([0, 60]))
    t.put(PRICES, earlier)
    t.advance(seconds = 5)
    t.equal([buy(t, region, 1).result["total"] for region in REGIONS], [9000] * 3)

def test_a_sale_mends_a_copy_that_has_lost_a_write(t):
    earlier = t.get(copy("sydney"))
    t.call("shop.reprice", write = [PRICES], args = {"tiers": [9500]})
    t.advance(minutes = 1)
    t.put(copy("sydney"), earlier)  # as a recovery of its shelf does
    buy(t, "sydney", 1)
    t.advance()
    t.equal(buy(t, "sydney", 1).result["total"], 9500)

def test_a_block_that_lends_nothing_stops_watching_its_book(t):
    t.call("allot.close_block", write = [BLOCK])
    t.advance(seconds = 5)
    t.equal(t.pending(), [])

def test_a_block_that_is_opened_again_has_one_watcher(t):
    t.call("allot.open_block", write = [BLOCK], read = [COUNTER, PRICES])
    t.advance(minutes = 1)
    t.equal(len(t.pending()), 1)

def expect_price(t, price):
    t.advance(seconds = 5)
    t.equal([buy(t, region, 1).result["total"] for region in REGIONS], [price] * 3)

def test_a_revert_that_adds_one_to_the_revision_arrives(t):
    first = t.get(PRICES)
    t.call("shop.reprice", write = [PRICES], args = {"tiers": [9500]})
    second = t.get(PRICES)
    t.put(PRICES, first)
    t.advance(minutes = 1)
    t.put(PRICES, second)
    expect_price(t, 9500)

def test_a_reprice_arrives_though_a_put_has_dropped_the_list_of_copies(t):
    t.put(PRICES, {"revision": 0, "tiers": [90]})
    t.advance(minutes = 1)
    t.call("shop.reprice", write = [PRICES], args = {"tiers": [9500]})
    expect_price(t, 9500)

def test_a_block_goes_on_watching_a_book_that_was_spoilt(t):
    t.put(PRICES, t.choice([[90], {"teirs": [90]}]))
    t.advance(minutes = 1)
    t.put(PRICES, {"tiers": [9500]})
    expect_price(t, 9500)

def test_a_closed_allotment_sells_nothing_at_its_old_price(t):
    t.call("allot.close_block", write = [BLOCK])
    t.advance(minutes = 1)
    t.put(PRICES, t.get(PRICES) | {"tiers": [9500]})
    t.advance(minutes = 1)
    t.call("shop.hold", write = [cart("sydney"), BLOCK], args = {"seats": 1})
    t.equal(t.try_call("allot.checkout", write = [cart("sydney"), allotment("sydney")], read = [copy("sydney")]).reason, "ask the block")

def test_a_block_opens_with_the_prices_that_its_book_has_now(t):
    t.call("allot.close_block", write = [BLOCK])
    t.advance(minutes = 1)
    t.put(PRICES, t.get(PRICES) | {"tiers": [9500]})
    t.call("allot.open_block", write = [BLOCK], read = [COUNTER, PRICES])
    t.advance()
    t.equal(buy(t, "sydney", 1).result["total"], 9500)

def test_a_block_follows_any_number_of_changes(t):
    for price in range(1, 9):
        t.put(PRICES, t.get(PRICES) | {"tiers": [price]})
        t.advance(seconds = 5)
        t.equal(t.get(copy("sydney"))["tiers"], [price])

def spoil(t, how):
    """Makes one of six mistakes with the block."""
    block = t.get(BLOCK)
    if how == 5:
        t.delete(BLOCK)
    else:
        t.put(BLOCK, [{"free": SEATS}, 7, block | {"regions": ""}, block | {"opening": 9}, block | {"loans": 0, "percent": 0}][how])

def test_prices_arrive_while_a_block_is_spoilt_and_after_its_revert(t):
    block = t.get(BLOCK)
    for how in range(6):
        spoil(t, how)
        t.put(PRICES, t.get(PRICES) | {"tiers": [100 + how]})
        t.advance(seconds = 5)
        t.equal([t.get(copy(region))["tiers"][0] for region in REGIONS], [100 + how] * 3)
        t.put(BLOCK, block)
    t.put(PRICES, t.get(PRICES) | {"tiers": [9500]})
    expect_price(t, 9500)

def test_an_allotment_that_a_revert_has_opened_charges_no_old_price(t):
    earlier = {key: t.get(key) for key in [BLOCK] + [allotment(region) for region in REGIONS]}
    t.call("allot.close_block", write = [BLOCK])
    t.advance(minutes = 1)
    for key, value in earlier.items():
        t.put(key, value)
    t.put(PRICES, t.get(PRICES) | {"tiers": [9500]})
    expect_price(t, 9500)
    t.call("allot.open_block", write = [BLOCK], read = [COUNTER, PRICES])
    t.advance()
    before = t.version(BLOCK)
    t.equal(buy(t, "sydney", 1).result["total"], 9500)
    t.equal(t.version(BLOCK), before)

def test_a_watcher_ends_when_its_block_and_allotments_are_deleted(t):
    for key in [BLOCK] + [allotment(region) for region in REGIONS]:
        t.delete(key)
    t.advance(seconds = 5)
    t.equal(t.pending(), [])

def open_again(t, **terms):
    t.call("allot.open_block", write = [BLOCK], read = [COUNTER, PRICES], args = terms)
    t.advance()

def test_a_shorter_report_after_holds_at_once(t):
    open_again(t, report_after = 3600)
    buy(t, "sydney", 1)
    open_again(t, report_after = 1)
    t.advance(seconds = 1)
    t.equal(t.get(COUNTER)["sold"], 1)
    buy(t, "sydney", 1)
    t.advance(seconds = 1)
    t.equal(t.get(COUNTER)["sold"], 2)

def test_a_closed_block_that_is_put_afresh_lends_again(t):
    t.call("allot.close_block", write = [BLOCK])
    t.advance()
    t.put(BLOCK, {name: t.get(BLOCK)[name] for name in ["tier", "seats", "free", "held", "sold", "map"]})
    open_again(t)
    t.equal([t.get(allotment(region))["open"] for region in REGIONS], [True] * 3)

def test_new_terms_reach_an_open_region_that_the_book_no_longer_names(t):
    t.put(PRICES, {"revision": 0, "tiers": [9500]})
    t.call("allot.open_event", write = [PRICES], args = {"regions": ["osaka"]})
    open_again(t, most = 5)
    t.equal([t.get(allotment(region))["free"] for region in REGIONS], [5] * 3)

def test_a_block_lends_to_no_more_regions_than_it_can_call_back(t):
    t.put(PRICES, {"revision": 0, "tiers": [9500]})
    t.call("allot.open_event", write = [PRICES], args = {"regions": ["r%d" % n for n in range(58)]})
    t.rejects("at most 60 regions", "allot.open_block", write = [BLOCK], read = [COUNTER, PRICES])

def test_a_cart_has_one_limit_of_timers_at_blocks_and_allotments(t):
    keys = {"shop": [cart("sydney"), BLOCK], "allot": [cart("sydney"), allotment("sydney")]}
    for module in ["shop", "allot"] * 100:
        t.call(module + ".hold", write = keys[module], args = {"seats": 1})
        t.call(module + ".release", write = keys[module])
    for module in keys:
        t.rejects("too many released holds", module + ".hold", write = keys[module], args = {"seats": 1})
    t.advance(seconds = 20)
    t.equal(hold(t, "sydney", seats = 1).ok, True)

def test_a_hold_ends_after_its_closed_allotment_is_deleted(t):
    hold(t, "sydney", seats = 2)
    t.call("allot.close_block", write = [BLOCK])
    t.advance()
    t.delete(allotment("sydney"))
    if t.choice([True, False]):
        open_again(t, percent = 0)  # which makes an allotment that never opens
    t.advance(seconds = 20)
    t.equal([t.get(BLOCK)["free"], t.get(BLOCK)["held"], t.get(cart("sydney"))["holds"]], [SEATS, 0, {}])

def test_a_timer_ends_no_hold_of_another_block_that_has_its_id(t):
    other = "event/7/block/1@osaka"
    hold(t, "sydney", seats = 2)
    hers = t.get(cart("sydney"))
    part = {"count": 1, "seats": [1]}
    elsewhere = {other: part | {"reserves": {id: part for id in hers["holds"][BLOCK]["reserves"]}}}
    t.put(cart("sydney"), hers | {"holds": elsewhere | hers["holds"]})  # as after a reserve that named its block first
    if t.choice([True, False]):
        t.call("allot.close_block", write = [BLOCK])
        t.advance()
        t.delete(allotment("sydney"))
    t.advance(seconds = 30)
    t.equal([t.get(cart("sydney"))["holds"], t.get(BLOCK)["held"]], [elsewhere, 0])
