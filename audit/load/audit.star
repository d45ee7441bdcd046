# The audit's procedures. Each returns all that it saw. check/model.go says the same in Go.
# The deployer puts "CODE = generation" in front.

def run(objects, args, step):
    by_key = {o.key: o for o in objects}
    roles = [by_key[key] for key in args["roles"]]
    result = {"code": CODE, "saw": {o.key: {"version": o.version, "value": o.value} for o in objects}}

    def put(o, n, log = []):
        o.value = {"by": args["op"], "n": n, "log": log}

    for _ in range(args.get("toil", 0)):
        pass

    # First, so that a rejection has something to undo.
    if "witness" in args:
        by_key[args["witness"]].value = result
    step(put, *roles)
    return result

def transfer(objects, args):
    def step(put, source, target):
        put(target, target.value["n"] + args["amount"])
        if source.value["n"] < args["amount"]:
            reject("too poor")
        put(source, source.value["n"] - args["amount"])

    return run(objects, args, step)

def seat(objects, args):
    def step(put, cart, block, counter, price):
        if block.value["n"] == 0:
            reject("sold out")
        put(cart, cart.value["n"] + price.value["n"])
        put(block, block.value["n"] - 1)
        put(counter, counter.value["n"] + 1)

    return run(objects, args, step)

def append(objects, args):
    def step(put, *lists):
        for o in lists:
            put(o, o.value["n"] + 1, o.value["log"][-15:] + [args["op"]])

    return run(objects, args, step)

def overtake(objects, args):
    def step(put, mine, other):
        put(mine, max(mine.value["n"], other.value["n"]) + 1)

    return run(objects, args, step)

def move(objects, args):
    def step(put, a, b):
        full, empty = (a, b) if a.value != None else (b, a)
        put(empty, full.value["n"] + 1)
        full.value = None

    return run(objects, args, step)

def fail(objects, args):
    objects[0].value = "spoilt"
    return 1 // len(objects[1:])

def spin(objects, args):
    objects[0].value = "spoilt"
    for _ in range(1 << 30):
        for _ in range(1 << 30):
            pass

def trespass(objects, args):
    objects[0].value = "spoilt"
