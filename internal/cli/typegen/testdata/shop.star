signature(
    "hold",
    args = {"seats": range(1, 11), "note?": "string", "from": ("web", "app"), "a \"b\"?": {"*": ["bigint"]}},
    result = {"lines": [{"price": "number", "paid": "bool"}], "Lines": {}, "rest": "any"},
    rejects = ["sold out"],
)
signature("release", args = None, result = None, rejects = ["nothing held"])

def hold(objects, args):
    pass

def release(objects, args):
    pass

def undeclared(objects, args):
    pass
