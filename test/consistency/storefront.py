"""Shoppers with JWTs, each in two browsers, hold, order, pay and cancel. Then the books must agree. See README.md.

STOREFRONT is the address that `fletch dev` prints, whose login gives the tokens.
"""
import http.server
import json
import os
import random
import time
import urllib.request
import uuid

from rig import REGIONS, RUN, TOKEN, final, go, now, play, stop, verdict, wrong

SHOW = "show/" + RUN
SECTIONS = {f"{SHOW}/section/{i}@{region}": 1000 * (i + 1) for i, region in enumerate(REGIONS)}
ROWS, payments, messages = {"A": 40, "B": 40, "C": 40}, {}, {"/warehouse": {}, "/bank": {}}


class Inbox(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        taken = random.random() < 0.8
        if taken and messages[self.path].setdefault(self.headers["webhook-id"], body) != body:
            wrong("two messages have one ID", body)
        self.send_response(200 if taken else 500)
        self.end_headers()

    def log_message(*_):
        pass


inbox = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Inbox)
go(1, inbox.serve_forever)
for name in ("warehouse", "bank"):
    assert final("PUT", "/v1/endpoints/storefront-" + name, {"url": f"http://127.0.0.1:{inbox.server_port}/{name}"})[0] == 200
first = {key: {"name": key, "price": price, "hold_seconds": 1, "rows": ROWS, "taken": {}} for key, price in SECTIONS.items()}
assert final("POST", "/v1/txn", {"put": {**first, SHOW + "/door": {"gap_ms": 10, "joined": 0, "admitted": 0, "last_turn": 0}}})[0] == 200
tokens = {f"{SHOW}/account/guest::{n}": urllib.request.urlopen(os.environ["STOREFRONT"] + "login", b"name=%d" % n).read().decode() for n in range(120)}


def value(key, token=TOKEN):
    return (final("GET", "/v1/objects/" + key, token=token)[1] or {}).get("value")


def shop():
    while not stop.wait(0.02):
        account = list(tokens)[(int(now() / 3) * 8 + random.randrange(8)) % len(tokens)]

        def call(procedure, keys=[], **args):
            status, answer = final("POST", "/v1/call/storefront." + procedure, {"write": [account, *keys], "args": args}, tokens[account])
            if status not in (0, 200, 409, 410) or status == 409 and answer.get("error"):
                wrong(procedure, answer)

        state, draw = value(account, tokens[account]), random.random()
        if not state:
            call("join", [SHOW + "/door"])
        elif draw < 0.5:
            call("hold", [random.choice(list(SECTIONS))], seat=random.choice(list(ROWS)) + str(random.randint(1, 40)))
        elif draw < 0.6 and state["holds"]:
            id, held = random.choice(list(state["holds"].items()))
            call("release", [held["ticket"]["section"]], hold=id)
        elif draw < 0.75 or not state["orders"]:
            call("checkout")
        elif draw < 0.92:
            call("cancel", order=state["orders"][-1]["id"])
        else:
            order, key = random.choice(state["orders"][-2:]), "payment/" + uuid.uuid4().hex
            payments[key] = {"order": order["id"], "amount": order["total"] - (random.random() < 0.2)}
            for _ in range(2):
                final("POST", "/v1/call/storefront.confirm", {"write": [account, key], "args": payments[key]})


play(go(16, shop))
for _ in range(90):  # only the timers of orders may remain
    time.sleep(1)
    page = final("GET", "/v1/follow-ups?limit=1000")[1]
    if not page["unanswered"] and not page["next"] and all(f.get("procedure") == "storefront.cancel" for f in page["follow_ups"]):
        break
accounts = {key: state for key in tokens if (state := value(key))}
for key, state in accounts.items():
    for order in state["orders"]:
        if order["status"] == "unpaid":
            final("POST", "/v1/call/storefront.cancel", {"write": [key], "args": {"order": order["id"]}})
time.sleep(5)

paid = {o["id"]: o for key in accounts for o in value(key)["orders"] if o["status"] == "paid"}
seats = sorted((t["section"], t["seat"], "sold") for o in paid.values() for t in o["tickets"])
if seats != sorted((key, seat, state) for key in SECTIONS for seat, state in value(key)["taken"].items()):
    wrong("the maps and the paid orders differ")
for key, state in accounts.items():
    if state["holds"] or not state["admitted"] or sum(len(o["tickets"]) for o in state["orders"] if o["status"] == "paid") > 4:
        wrong("an account", key, state)
door = value(SHOW + "/door")
if not door["joined"] == door["admitted"] == len(accounts) == len({state["place"] for state in accounts.values()}):
    wrong("the door", door)
booked = {key: state for key in payments if (state := value(key))}
if sorted((p["order"], p["amount"]) for p in booked.values() if p["accepted"]) != sorted((id, sum(SECTIONS[t["section"]] for t in o["tickets"])) for id, o in paid.items()):
    wrong("the payments and the paid orders differ")
if sorted(m["order"] for m in messages["/warehouse"].values()) != sorted(paid):
    wrong("the warehouse and the paid orders differ")
if sorted(m["refund"] for m in messages["/bank"].values()) != sorted(key for key, p in booked.items() if not p["accepted"]):
    wrong("the refunds and the payments differ")
if failed := final("GET", "/v1/follow-ups?state=failed")[1]["follow_ups"]:
    wrong("follow-ups have failed", failed)
verdict(f"accounts: {len(accounts)}, paid orders: {len(paid)}, seats: {len(seats)}, payments: {len(booked)} of {len(payments)}, refunds: {len(messages['/bank'])}")
