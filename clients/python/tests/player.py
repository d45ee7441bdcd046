"""Plays one scenario of ../../scenarios.json for test/e2e/scenarios_test.go, which describes the dialogue."""

import json
import threading

from fletch import Client, FletchError

order = json.loads(input())
client = Client(order["urls"], order["token"], timeout=order["timeout_s"], hedge_after=order["hedge_after_s"])
if order["warm"]:
    client.put(order["key"] + "-warm", 1, timeout=60)
print("ready", flush=True)
input()
try:
    if order["do"] == "put":
        client.put(order["key"], order["value"])
        print("success")
    elif order["do"] == "get":
        print("success" if client.get(order["key"]).value == order["value"] else "a wrong value")
    else:
        with client.watch([order["key"]]) as watch:
            limit = threading.Timer(order["timeout_s"], watch.close)
            limit.start()
            print("success" if any(event.value == order["value"] for event in watch) else "no state")
            limit.cancel()
except FletchError as error:
    print(error.outcome)
