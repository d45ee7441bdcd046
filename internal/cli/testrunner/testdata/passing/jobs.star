LIMIT = 3

allow_call("who", read = ["profile/{sub}"], claims = {"staff": "true"})
allow_read("profile/{sub}")

def who(objects, args, ctx):
    return {"caller": ctx.caller, "region": ctx.region, "now": ctx.now}

def schedule(objects, delays, ctx):
    return [ctx.later(delay, "jobs.note", write = ["log"], args = delay) for delay in delays]

def note(objects, delay, ctx):
    objects[0].value = (objects[0].value or []) + [[delay, ctx.now]]
    ctx.send("audit", delay)

def every_minute(objects, args, ctx):
    objects[0].value = (objects[0].value or 0) + 1
    ctx.later(60, "jobs.every_minute", write = [objects[0].key])

def spin(objects, args):
    while True:
        pass

def multiply(objects, args, ctx):
    for _ in range(65):
        ctx.send("audit", 1)
