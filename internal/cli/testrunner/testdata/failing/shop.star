def _price(book, tier):
    print("tiers:", book.keys())
    return book[tier]

def buy(objects, tier):
    return _price(objects[0].value or reject("closed"), tier)

def buy_later(objects, name, ctx):
    ctx.later(5, name, write = ["book"], args = "gold")

allow_call("buy", read = ["book"])
