"""Plays one scenario of ../../scenarios.json for test/e2e/scenarios_test.go, which describes the dialogue."""

import json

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
    print("success" if order["do"] == "put" or client.get(order["key"]).value == order["value"] else "a wrong value")
except FletchError as error:
    print(error.outcome)
