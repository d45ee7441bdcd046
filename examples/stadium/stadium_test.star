PLAN = "stadium/1/plan@osaka"

def setup(t):
    t.put("tickets/ann@osaka", [])
    t.put(PLAN, [1, 0])
    t.put("stadium/1/block/0@osaka", {"rank": 1, "width": 4, "taken": [0]})
    t.put("stadium/1/block/1@osaka", {"rank": 0, "width": 8, "taken": [0, 0]})

def buy(seats):
    return {"procedure": "stadium.best", "write": ["tickets/ann@osaka", PLAN], "args": {"seats": seats}, "user": "ann"}

def test_the_best_rows_go_first_whichever_block_has_them(t):
    sales = [t.call(**buy(4)) for _ in range(5)]
    t.equal([(s["block"], s["row"], s["first"]) for s in sales], [(1, 0, 0), (1, 0, 4), (0, 0, 0), (1, 1, 0), (1, 1, 4)])
    t.equal(t.get("tickets/ann@osaka"), sales)
    t.rejects("sold out", **buy(1))

def test_a_party_has_a_limit(t):
    t.rejects("from 1 to 4", **buy(5))
