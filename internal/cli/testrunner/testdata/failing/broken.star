def f(objects, args):
    return undefined
