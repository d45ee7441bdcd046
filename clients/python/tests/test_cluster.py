"""These tests run against real proxies, started by bin/fletch or $FLETCH_BINARY."""

import json
import os
import random
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from decimal import Decimal
from itertools import takewhile
from pathlib import Path
from unittest import mock
from urllib.request import Request, urlopen

from fletch import Client, Event, GapError, Object, ProcedureError, Refused, Rejected, _changes, new_id

BINARY = os.environ.get("FLETCH_BINARY") or Path(__file__).resolve().parents[3] / "bin/fletch"

COUNTER = """
def add(objects, args):
    if args < 0:
        reject("only upward")
    objects[0].value = (objects[0].value or 0) + args
    return objects[0].value

def soon(objects, args, ctx):
    return ctx.later(0, "counter.add", write = [objects[0].key], args = args)
"""


class RealCluster(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="fletch-")))
        argv = [BINARY, "dev", "--regions", "4", "--proxies", "2", "--dir", folder]
        dev = cls.enterClassContext(subprocess.Popen(argv, stdout=subprocess.DEVNULL))
        cls.addClassCleanup(dev.send_signal, signal.SIGINT)
        while not (folder / "cluster.json").exists():
            assert dev.poll() is None, "fletch dev has stopped"
            time.sleep(0.05)
        manifest = json.loads((folder / "cluster.json").read_text())
        cls.token = manifest["token"]
        cls.manifest = folder / "cluster.json"
        cls.proxies = manifest["proxies"]
        cls.client = cls.enterClassContext(cls.client_of(cls.proxies))
        cls.client.deploy("counter", COUNTER)

    @classmethod
    def client_of(cls, proxies):
        return Client([proxy["url"] for proxy in proxies], cls.token, timeout=90)

    def test_a_feed_is_followed_from_a_snapshot_until_a_gap(self):
        first = self.client.put("fed/a", 1)
        subprocess.run([BINARY, "feed", "create", "fed", "--prefix", "fed/", "--max-disk", "1MiB", "--cluster", self.manifest], check=True, capture_output=True)
        pages = self.client.follow_feed("fed", start="snapshot")
        objects = [(c.key, c.version, c.value) for page in takewhile(lambda page: page.snapshot, pages) for c in page.changes]
        self.assertEqual(objects, [("fed/a", first, 1)])

        self.client.txn(put={"fed/b": 2**63 - 1}, delete=["fed/a"])
        page = next(page for page in pages if page.changes)
        changes = sorted((c.key, c.previous, c.value, c.deleted, c.parts) for c in page.changes)
        self.assertEqual(changes, [("fed/a", first, None, True, 2), ("fed/b", 0, 2**63 - 1, False, 2)])

        with self.assertRaises(GapError) as caught:
            for _ in range(1000):
                self.client.put("fed/b", os.urandom(100_000).hex())
                next(self.client.follow_feed("fed", page.cursor))
        self.assertEqual(caught.exception.page.gaps[0].reason, "dropped")
        self.client.delete("fed/b")

    def test_awkward_keys_and_large_values(self):
        for key in "..", "a/../b", "a//b@osaka":
            value = {"large": 2**63 - 1, "small": 1.5, "text": "é" * 100_000}
            version = self.client.put(key, value, if_version=0)
            self.assertEqual(self.client.get(key), Object(key, version, value))
            with self.client.watch([key]) as watch:
                self.assertIn(Event("object", key, version, value), watch)
            with self.assertRaises(Rejected) as caught:
                self.client.delete(key, if_version=version + 1)
            self.assertEqual(caught.exception.versions, {key: version})
            self.client.delete(key)
            self.assertFalse(self.client.get(key).exists)

    def test_the_deepest_value_with_a_number_that_python_does_not_convert(self):
        text, value = "9" * 5000, Decimal("9" * 5000)
        for _ in range(200):
            text, value = f"[{text}]", [value]
        url = self.proxies[-1]["url"] + "/v1/objects/deep"
        urlopen(Request(url, text.encode(), {"Authorization": f"Bearer {self.token}"}, method="PUT")).close()
        stored = self.client.get("deep")
        self.assertEqual(stored.value, value)
        self.assertEqual(list(self.client.objects("deep")), [stored])
        with self.client.watch(["deep"]) as watch:
            self.assertIn(Event("object", "deep", stored.version, value), watch)

    def test_transactions_and_listings(self):
        versions = self.client.txn(put={"n/1": 1, "n/2": 2}).versions
        with self.assertRaises(Rejected):
            self.client.txn(if_versions={"n/1": 0}, delete=["n/2"])
        one, two = Object("n/1", versions["n/1"], 1), Object("n/2", versions["n/2"], 2)
        self.assertEqual(self.client.txn(get=["n/1", "n/3"]).objects, {"n/1": one, "n/3": Object("n/3")})
        self.assertEqual(list(self.client.objects("n/")), [one, two])
        self.assertEqual(list(self.client.objects("none/")), [])
        self.assertEqual(self.client.where("n/1")["region"], "osaka")

    def test_a_listing_of_several_pages(self):
        keys = [f"page/{i}" for i in range(8)]
        self.client.txn(put=dict.fromkeys(keys, "x" * 200_000))
        self.assertEqual([o.key for o in self.client.objects("page/")], keys)
        self.assertEqual(list(self.client.keys("page/")), keys)

    def test_one_id_runs_once_at_any_proxy(self):
        id = new_id()
        for i in range(len(self.proxies)):
            with self.client_of(self.proxies[i:] + self.proxies[:i]) as client:
                self.assertEqual(client.call("counter.add", write=["once"], args=5, id=id).result, 5)
        made = self.client.call("counter.soon", write=["once"], args=1)
        self.assertEqual([follow_up["id"] for follow_up in made.follow_ups], [made.result])

    def test_errors_rejections_and_rollbacks(self):
        self.client.deploy("typo", COUNTER)
        self.client.deploy("typo", COUNTER.replace("return objects[0].value", "return objects[0].valu"))
        self.assertRaisesRegex(Rejected, "only upward", self.client.call, "typo.add", write=["typo"], args=-1)
        self.assertRaisesRegex(ProcedureError, "typo.star:6", self.client.call, "typo.add", write=["typo"], args=1)
        self.client.remove_module("typo")
        self.assertRaises(Refused, self.client.call, "typo.add", write=["typo"], args=1)
        self.assertNotIn("typo", [module["module"] for module in self.client.modules()])
        self.assertEqual(self.client.module("typo", 1)["source"], COUNTER)
        self.assertEqual(self.client.roll_back("typo", 1), 4)
        self.assertEqual(self.client.call("typo.add", write=["typo"], args=1).result, 1)

    def test_a_watch_rebuilds_each_state_of_256_keys_from_its_changes(self):
        client = self.enterContext(self.client_of(self.proxies))
        keys = [f"stadium/{i >> 7}/{i}{'@osaka' if i % 100 else ''}" for i in range(256)]

        def value(key, step):
            return {"free": 104 - 3 * step, "note": "é€😀\u2028" * (step % 3), "id": 2**62 + step, "map": key * 9}

        with client.watch(keys) as watch, ThreadPoolExecutor(32) as pool, mock.patch("fletch._changes._patch", wraps=_changes._patch) as patch:
            states = (event for event in watch if event.type == "object")
            for step in range(5):
                versions = list(pool.map(lambda key: client.put(key, value(key, step)), keys))
                seen = {event.key: (event.version, event.value) for _, event in zip(keys, states)}
                self.assertEqual(seen, {key: (version, value(key, step)) for key, version in zip(keys, versions)})
        patch.assert_called()

    def test_writers_and_a_watcher_outlive_a_pause_and_a_kill(self):
        total, pause_at, kill_at = 400, 100, 250
        client = self.enterContext(self.client_of(self.proxies[2:]))

        def add(i):
            if i == pause_at:
                os.kill(self.proxies[2]["pid"], signal.SIGSTOP)
            if i == kill_at:
                os.kill(self.proxies[2]["pid"], signal.SIGKILL)
            return client.call("counter.add", write=["busy"], args=1).result

        client.put("busy", 0)
        values = []
        with client.watch(["busy"]) as watch, ThreadPoolExecutor(8) as pool:
            stuck = threading.Timer(180, watch.close)
            stuck.start()
            self.addCleanup(stuck.cancel)
            next(watch)  # so that its stream is at the proxy that will fail
            results = pool.map(add, range(total))
            for event in watch:
                values += [event.value] if event.type == "object" else []
                if event.value == total:
                    break
            self.assertEqual(sorted(results), list(range(1, total + 1)))
        self.assertEqual(values, sorted(set(values)))
        self.assertEqual(values[-1], total)


class RealTLS(unittest.TestCase):
    def reserve_port(self):
        """Does as `fletch dev` does: no outgoing connection gets a port so low, and other clusters leave one alone whose UDP port is held."""
        for port in random.sample(range(10000, 32000), 100):
            claim = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
            with suppress(OSError):
                claim.bind(("127.0.0.1", port))
                socket.create_server(("", port)).close()
                return port
        self.fail("no port is free")

    def test_only_the_clusters_authority_is_trusted(self):
        data = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="fletch-")))
        url, peers = f"https://127.0.0.1:{self.reserve_port()}", f"127.0.0.1:{self.reserve_port()}"
        init = [BINARY, "init", "--json", "--data", data, "--name", "osaka-1", "--region", "osaka", "--advertise-url", url, "--advertise-addr", peers]
        token = json.loads(subprocess.check_output(init))["admin_token"]
        proxy = self.enterContext(subprocess.Popen([BINARY, "serve", "--data", data], stderr=subprocess.DEVNULL))
        self.addCleanup(proxy.kill)
        subprocess.check_output([BINARY, "confirm-disk", "osaka-1", "--data", data])

        with Client([url], token, tls=ssl.create_default_context(cafile=data / "ca.pem")) as client:
            for _ in range(2):
                self.assertEqual(client.caller()["token"], "admin")
        with Client([url], token) as stranger, self.assertRaisesRegex(Refused, "CERTIFICATE"):
            stranger.put("k", 1, timeout=3)
