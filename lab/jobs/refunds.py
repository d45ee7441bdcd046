#!/usr/bin/env python3
"""Times the refund of an event's orders, beside a sale, on ten proxies in five regions.

    lab/jobs/refunds.py script   # lists the keys, and then calls from 128 threads
    lab/jobs/refunds.py each     # fletch each

Run it from the root of a built tree. It checks that every order was refunded once.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, "clients/python")
from fletch import Client  # noqa: E402

MODULE = """
def refund(objects, args, ctx):
    order = objects[0].value
    order["refunds"] += 1
    ctx.send("storefront-warehouse", {"order": objects[0].key, "cents": order["cents"]})

priority("hold", "high")

def hold(objects, args):
    cart, block = objects
    block.value = (block.value or 0) + 1
    cart.value = block.value
"""


def connect(manifest, region):
    return Client([p["url"] for p in manifest["proxies"] if p["region"] == region], manifest["token"])


class Sale(threading.Thread):
    """A hundred holds a second, most of them in one block. Each is timed from when it was due."""

    def __init__(self, fletch):
        super().__init__(daemon=True)
        self.fletch, self.times, self.failed, self.over = fletch, [], 0, False

    def run(self):
        with ThreadPoolExecutor(64) as shoppers:
            due = time.monotonic()
            while not self.over:
                due += 0.01
                time.sleep(max(due - time.monotonic(), 0))
                shoppers.submit(self.hold, due)

    def hold(self, due):
        block = min(int(random.expovariate(1)), 7)
        try:
            self.fletch.call("tix.hold", write=[f"cart/{block}-{random.randrange(200)}@osaka", f"block/{block}@osaka"])
        except Exception:
            self.failed += 1
        self.times.append(time.monotonic() - due)

    def lap(self):
        times, self.times = sorted(self.times), []
        return f"p50 {times[len(times) // 2] * 1000:.0f} ms, p99 {times[len(times) * 99 // 100] * 1000:.0f} ms, {self.failed} failed"


def script(manifest):
    fletch = connect(manifest, "osaka")
    keys = list(fletch.keys("order/7/"))
    with ThreadPoolExecutor(128) as callers:
        list(callers.map(lambda key: fletch.call("tix.refund", write=[key], priority="low"), keys))


def count_refunded(manifest):
    def count(digit):
        fletch = Client([manifest["proxies"][digit % len(manifest["proxies"])]["url"]], manifest["token"])
        return sum(order.value["refunds"] == 1 for order in fletch.objects(f"order/7/{digit:x}"))

    with ThreadPoolExecutor(16) as listers:
        return sum(listers.map(count, range(16)))


def timed(argv, **options):
    """Returns the seconds that a command took, and its most MiB."""
    began = time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen(argv, **options).pid, 0)
    if status != 0:
        sys.exit(f"{argv} has failed")
    return time.monotonic() - began, usage.ru_maxrss / 1024


def measure(options, folder, manifest):
    program, cluster = options.program, ["--cluster", f"{folder}/cluster.json"]
    with open(f"{folder}/orders.jsonl", "w") as rows:
        for n in range(options.orders):
            order = {"refunds": 0, "cents": random.randrange(2000, 20000), "seats": [random.randrange(60000)]}
            print(json.dumps({"key": f"order/7/{random.getrandbits(32):08x}/{n}", "value": order}), file=rows)
    timed([program, "import", f"{folder}/orders.jsonl", "--parallel", "4096", *cluster])
    fletch = connect(manifest, "osaka")
    fletch.deploy("tix", MODULE)
    listing, _ = timed([program, "list", "order/7/", *cluster], stdout=subprocess.DEVNULL) if options.list else (0, 0)

    sale = Sale(fletch)
    sale.start()
    time.sleep(2)
    sale.lap()
    time.sleep(6)
    alone = sale.lap()
    job = [program, "each", "order/7/", "tix.refund", "--progress-file", f"{folder}/job", *cluster, *options.more]
    seconds, memory = timed(job if options.way == "each" else [sys.executable, __file__, "script", "--at", folder])
    beside, sale.over = sale.lap(), True
    sale.join()

    wrong = options.orders - count_refunded(manifest)
    print(f"listing {listing:.1f} s; sale alone {alone}; beside {beside}; {memory:.0f} MiB; {wrong} orders wrong; job {seconds:.1f} s")
    return wrong == 0


def main():
    flags = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    flags.add_argument("way", choices=["script", "each"])
    flags.add_argument("--orders", type=int, default=50_000)
    flags.add_argument("--program", default="bin/fletch")
    flags.add_argument("--proxies", default="2", help="in each region")
    flags.add_argument("--port", default="8100")
    flags.add_argument("--list", action="store_true", help="time a listing too")
    flags.add_argument("--at", help=argparse.SUPPRESS)
    options, more = flags.parse_known_args()
    options.more = more  # for fletch each
    if options.at:
        with open(f"{options.at}/cluster.json") as manifest:
            return script(json.load(manifest))
    with tempfile.TemporaryDirectory() as folder:
        dev = subprocess.Popen([options.program, "dev", "--proxies", options.proxies, "--dir", folder, "--port", options.port], stdout=subprocess.PIPE, text=True)
        try:
            next(line for line in dev.stdout if "curl" in line)
            with open(f"{folder}/cluster.json") as manifest:
                sys.exit(0 if measure(options, folder, json.load(manifest)) else 1)
        finally:
            dev.terminate()
            dev.wait()


main()
