"""Txns with conditions and deletes, reads, listings, watches, and follow-ups that are retried or dropped. See README.md.

With `fletch dev --receipts 20s`, the names of deleted keys are reclaimed during the run.
"""
import collections
import json
import random
import socket
import threading
import time
import uuid

from rig import PORTS, REGIONS, RUN, TOKEN, ask, counts, final, go, now, play, stop, verdict, wrong

KEYS = [f"{RUN}/k{i:02}" + random.choice([""] + ["@" + r for r in REGIONS]) for i in range(48)]
SOURCE = b"""
def make(objects, args, ctx):
    objects[0].value = 1
    return ctx.later(args["seconds"], "plain.run", write = args["write"], args = args["gated"])

def run(objects, gated):
    if gated and not objects[1].value:
        fail("the gate is shut")
    objects[0].value = (objects[0].value or 0) + 1
"""
SOME, UNTOLD = -1, ...  # a listing tells no version, and a rejection no value
txns, reads, streams, follow_ups, over = [], [], [], [], threading.Event()


def pick():
    return random.choice(KEYS[:12] if random.random() < 0.9 else KEYS)


def write():
    seen = {}
    while not stop.wait(random.random() * 0.06):
        keys = list({pick() for _ in range(random.choice([1, 1, 2, 3, 6]))})
        txn = {"get": keys, "put": {}, "delete": [], "if": {}}
        for key in keys:
            if (draw := random.random()) < 0.5:
                txn["put"][key] = "p" * random.choice([0, 0, 40, 3000]) + uuid.uuid4().hex + "é\u2028" + "s" * random.choice([0, 40])
            elif draw < 0.85:
                txn["delete"].append(key)
            if random.random() < 0.2:
                txn["if"][key] = random.choice([0, seen.get(key, 0)])
        began = now()
        status, answer = final("POST", "/v1/txn", txn)
        txns.append((began, now(), txn, status, answer))
        if status in (200, 409):
            seen.update(answer["versions"])


def read_one(key, how=ask):
    began = now()
    status, answer = how("GET", "/v1/objects/" + key)
    if status in (200, 404):
        reads.append((began, now(), key, answer.get("version", 0), answer.get("value")))
        return answer.get("version", 0)


def read():
    while not stop.wait(0.01):
        read_one(pick())


def list_keys():
    while not stop.is_set():
        after, began, listed, limit, values = "", now(), [], random.choice([1, 2, 7, 1000]), random.choice(["true", "false"])
        while not stop.is_set():
            status, page = ask("GET", f"/v1/objects?prefix={RUN}/k&limit={limit}&values={values}&after={after}")
            if status != 200:
                time.sleep(0.05)
                continue
            listed, after = listed + page["keys"], page["next"]
            if len(page["keys"]) > limit or listed != sorted(set(listed)):
                wrong("a page", page)
            reads.extend((began, now(), o["key"], o["version"], o["value"]) for o in page.get("objects", []))
            if not after:
                reads.extend((began, now(), key, SOME if key in listed else 0, UNTOLD) for key in KEYS)
                counts["listings"] += 1
                break


def watch(lasting):
    while not over.wait(0.1):
        keys, began, events, rest = random.sample(KEYS, 20), now(), [], b""
        end = began + (3600 if lasting else random.random() * 4)
        try:
            with socket.create_connection(("127.0.0.1", random.choice(PORTS)), 3) as s:
                s.sendall(f"GET /v1/watch?key={'&key='.join(keys)} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {TOKEN}\r\n\r\n".encode())
                while now() < end and not over.is_set() and (data := s.recv(1 << 16)):
                    *blocks, rest = (rest + data).split(b"\n\n")
                    states = [json.loads(b.split(b"data: ", 1)[1]) for b in blocks if b"event: object" in b]
                    events += [(now(), o["key"], o["version"], o.get("value")) for o in states]
        except OSError:
            pass
        streams.append((began, keys, events, lasting and over.is_set()))


def carrier_of(id, state, tries):
    for _ in range(tries):
        page = final("GET", "/v1/follow-ups?limit=1000&state=" + state)[1] or {}
        if found := [f["carrier"] for f in page.get("follow_ups", []) if f["id"] == id]:
            return found[0]
        time.sleep(0.3)


def schedule():
    """Notes how often each call must run: 0, 1, or None for at most once."""
    while not stop.is_set():
        maker, counter, gate = [f"{RUN}/f/{uuid.uuid4().hex}@{random.choice(REGIONS)}" for _ in range(3)]
        gated = random.random() < 0.5
        args = {"seconds": random.choice([0, 0.2, 1]), "write": [counter, gate] + random.choice([[], [maker]]), "gated": gated}
        status, answer = final("POST", "/v1/call/plain.make", {"write": [maker], "args": args})
        if status != 200:
            continue
        id, act, runs = answer["result"], random.choice(["drop", "retry"]), None if gated else 1
        if random.random() < 0.5:
            final("DELETE", "/v1/objects/" + maker)
        carrier = carrier_of(id, "failed", 60) if gated else carrier_of(id, "pending", 1)
        if carrier and act == "drop":
            status = final("DELETE", f"/v1/follow-ups/{id}?carrier={carrier}")[0]
            runs = {200: 0, 409: 1}.get(status)
        elif carrier and gated:
            opened = final("PUT", "/v1/objects/" + gate, 1)[0]
            status = final("POST", f"/v1/follow-ups/{id}/retry?carrier={carrier}")[0]
            runs = 1 if opened == status == 200 else None
        if gated and status == 409:
            wrong("a failed follow-up was not there", id)
        follow_ups.append((id, counter, runs))


assert final("PUT", "/v1/procedures/plain", SOURCE)[0] == 200
watchers = go(3, watch, False) + go(3, watch, True)
play(go(8, write) + go(3, read) + go(2, list_keys) + go(5, schedule))
time.sleep(22)  # a call is tried at least every 20 s
over.set()
for watcher in watchers:
    watcher.join()
last = {key: read_one(key, final) for key in KEYS}

# A value ranks by its version, and a deletion by half more than what it deleted.
State = collections.namedtuple("State", "rank value began ended follows")
states, unsure = {key: [State(0, None, -1, -1, 0)] for key in KEYS}, set()
for began, ended, txn, status, answer in txns:
    if status == 409:
        if all(answer["versions"][key] == version for key, version in txn["if"].items()):
            wrong("true conditions failed", txn, answer)
        reads.extend((began, ended, key, version, UNTOLD) for key, version in answer["versions"].items())
    elif status != 200:
        unsure |= {*txn["put"], *txn["delete"]}
    for key, o in answer["objects"].items() if status == 200 else ():
        before, after = o["version"], answer["versions"][key]
        reads.append((began, ended, key, before, o["value"]))
        if key in txn["put"]:
            states[key].append(State(after, txn["put"][key], began, ended, before))
        elif key in txn["delete"] and before:
            states[key].append(State(before + 0.5, None, began, ended, before))
        due = (before + 1 if before else after) if key in txn["put"] else 0 if key in txn["delete"] else before
        if txn["if"].get(key, before) != before or after != due:
            wrong("a txn", txn, answer)
for key in set(KEYS) - unsure:
    states[key].sort(key=lambda s: s.rank)
    latest = -1
    for a, b in zip(states[key], states[key][1:]):
        if a.rank == b.rank or b.follows != (a.rank if a.value else 0) or b.ended < latest:
            wrong("the order of writes", key, a, b)
        latest = max(latest, b.began)


def fitting(key, began, ended, version, value):
    """Lists the ranks of the states that somebody may have seen between two times."""
    all = states[key]
    first = max(i for i, s in enumerate(all) if s.ended < began)
    end = min([i for i, s in enumerate(all) if s.began > ended] + [len(all)])
    return [s.rank for s in all[first:end] if (version == 0 if s.value is None else version in (s.rank, SOME) and value in (s.value, UNTOLD))]


for began, ended, key, version, value in reads:
    if key not in unsure and not fitting(key, began, ended, version, value):
        wrong("a read", key, version, value, began, ended)
for began, keys, events, lasted in streams:
    ranks, versions = {}, {}
    for at, key, version, value in events:
        later = [rank for rank in fitting(key, began, at, version, value) if rank > ranks.get(key, -1)]
        if key not in unsure and not later:
            wrong("a watch", key, version)
        ranks[key], versions[key] = min(later, default=-1), version
    if lasted and events and any(versions.get(key) != last[key] for key in keys):
        wrong("a watch lacks the newest state", versions, last)
for id, counter, runs in follow_ups:
    ran = final("GET", "/v1/objects/" + counter)[1].get("value", 0)
    if ran > 1 or runs not in (None, ran):
        wrong("a follow-up", id, "ran", ran, "and should have", runs)
verdict(f"txns: {len(txns)}, reads: {len(reads)}, events: {sum(len(s[2]) for s in streams)}, follow-ups: {len(follow_ups)}, unjudged keys: {len(unsure)}")
