def tick(objects, args, ctx):
    print("tick")
    ctx.later(0, "tick.tick", write = ["k"])
