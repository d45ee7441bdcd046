def buy(t, tier):
    return t.call("shop.buy", read = ["book"], args = tier, user = "ann")

def test_an_error_has_both_stacks(t):
    t.put("book", {"floor": 10})
    print("so far", buy(t, "floor"))
    buy(t, "gold")

def test_an_error_is_no_answer(t):
    t.put("book", [1])
    t.try_call("shop.buy", read = ["book"])

def test_an_error_is_no_rejection(t):
    t.put("book", {"floor": 10})
    t.rejects("gold", "shop.buy", read = ["book"], args = "gold")

def test_an_error_in_a_follow_up(t):
    t.put("book", {"floor": 10})
    t.call("shop.buy_later", write = ["k"], args = "shop.buy")
    t.advance(10)

def test_a_follow_up_of_a_missing_module(t):
    t.call("shop.buy_later", write = ["k"], args = "till.ring")
    t.advance(10)

def test_an_unexpected_rejection(t):
    buy(t, "floor")

def test_another_rejection(t):
    t.rejects("sold out", "shop.buy", read = ["book"])

def test_no_rejection(t):
    t.put("book", {"floor": 10})
    t.rejects("", "shop.buy", read = ["book"], args = "floor")

def test_a_refusal_is_no_rejection(t):
    t.rejects("", "shop.buy", write = ["book"], user = "ann")

def test_a_misspelt_procedure(t):
    t.try_call("shop.by", read = ["book"])

def test_a_misspelt_procedure_of_a_user(t):
    t.try_call("shop.by", read = ["book"], user = "ann")

def test_a_misspelt_procedure_is_not_the_refusal_that_was_meant(t):
    t.refuses("no rule", "shop.by", read = ["book"], user = "ann")

def test_no_reason(t):
    t.rejects("shop.buy", read = ["book"])

def test_a_key_for_a_list(t):
    t.call("shop.buy", read = "book")

def test_a_misspelt_method(t):
    t.assert_equal(1, 1)

def test_a_deep_difference(t):
    t.equal({"a": 1, "b": [{}, {"c": 2}]}, {"b": [{}, {"c": 3}], "a": 1}, "the cart")

def test_a_key_too_many(t):
    t.equal({"a": 1, "b": None}, {"a": 1})

def test_a_condition(t):
    t.true([])

def test_a_result_that_nothing_checks(t):
    return t.get("k") == 1

def test_time_runs_forward(t):
    t.advance(-1)

def test_none_is_no_value(t):
    t.put("k", None)

SHARED = []

def test_tests_share_nothing(t):
    SHARED.append(1)
