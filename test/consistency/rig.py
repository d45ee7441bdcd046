"""Clients and faults for a running `fletch dev`. The scripts beside this take DIR SECONDS [nofaults].

A proxy that was killed is started again as a child of the script, and ends with it. So give each run a cluster of its own.
"""
import atexit
import collections
import http.client
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import uuid

DIR, SECONDS, FAULTS = sys.argv[1], int(sys.argv[2]), len(sys.argv) < 4
CLUSTER = json.load(open(DIR + "/cluster.json"))
PROXIES, TOKEN = CLUSTER["proxies"], CLUSTER["token"]
PORTS = [int(p["url"].rsplit(":", 1)[1]) for p in PROXIES]
REGIONS = sorted({p["region"] for p in PROXIES})
RUN = "r%x" % random.getrandbits(24)
now, stop, local = time.monotonic, threading.Event(), threading.local()
counts, mistakes = collections.Counter(), []


def wrong(*words):
    mistakes.append(words)
    print("WRONG", *[str(w)[:400] for w in words], flush=True)


def uuid7():
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62)))


def ask(method, path, body=None, at=None, headers={}, token=TOKEN):
    """Makes one attempt. The status is 0 if there was no answer."""
    at = random.randrange(len(PORTS)) if at is None else at
    pool = local.__dict__.setdefault("pool", {})
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body, ensure_ascii=False).encode()
    try:
        if at not in pool:
            pool[at] = http.client.HTTPConnection("127.0.0.1", PORTS[at], timeout=4)
        pool[at].request(method, path, body, {"Authorization": "Bearer " + token, "Fletch-Timeout": "2s", **headers})
        response = pool[at].getresponse()
        return response.status, json.loads(response.read())
    except (OSError, http.client.HTTPException):
        pool.pop(at).close()
        return 0, None


def final(method, path, body=None, token=TOKEN):
    """Repeats a request under one ID until it has an answer, for 90 s at most."""
    headers, end = {"Idempotency-Key": uuid7(), "Fletch-Timeout": random.choice(["300ms", "2s", "3s"])}, now() + 90
    while now() < end:
        status, answer = ask(method, path, body, headers=headers, token=token)
        counts[status] += 1
        if status not in (0, 429, 503, 504):
            return status, answer
        time.sleep(0.05)
    return 0, None


def nemesis():
    """Kills one proxy, or pauses or cuts off one proxy or one region, and undoes that."""
    pids = [p["pid"] for p in PROXIES]
    while not stop.wait(random.uniform(1, 4)):
        kind, region = random.choice(["kill", "pause", "cut"]), random.choice(REGIONS)
        victims = [i for i, p in enumerate(PROXIES) if p["region"] == region]
        if kind == "kill" or random.random() < 0.6:
            victims = [random.choice(victims)]
        for i in victims:
            if kind == "cut":
                ask("PUT", "/v1/emulation", {"island": [PROXIES[j]["name"] for j in victims]}, at=i)
            else:
                os.kill(pids[i], signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        time.sleep(random.choice([0.5, 1.5, 4]))
        for i in victims:
            if kind == "cut":
                any(ask("PUT", "/v1/emulation", {}, at=i)[0] == 200 for _ in range(20))
            elif kind == "pause":
                os.kill(pids[i], signal.SIGCONT)
            else:
                log = open(f"{DIR}/{PROXIES[i]['name']}.log", "a")
                child = subprocess.Popen(PROXIES[i]["argv"], stdout=log, stderr=log)
                atexit.register(child.kill)
                pids[i] = child.pid
                time.sleep(3)
        counts[kind] += 1


def go(count, work, *args):
    threads = [threading.Thread(target=work, args=args, daemon=True) for _ in range(count)]
    for thread in threads:
        thread.start()
    return threads


def play(threads):
    """Lets some workers run amid the faults, and waits for them to end."""
    threads += go(FAULTS, nemesis)
    time.sleep(SECONDS)
    stop.set()
    for thread in threads:
        thread.join()


def verdict(summary):
    print(summary, dict(counts), "wrong:", len(mistakes))
    sys.exit(bool(mistakes))
