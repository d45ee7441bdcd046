import time
import uuid
from datetime import datetime
from unittest import mock

from fletch import Client, _clock

from .scripted import Case, answer, problem

CLUSTER = 1_800_000_000_000


class Clock(Case):
    def test_a_device_whose_clock_is_wrong_dates_its_ids_by_the_clusters(self):
        self.enterContext(mock.patch.object(_clock, "cluster", _clock.Clock()))
        proxy = self.proxy(answer(200, {"key": "k", "version": 7, "value": 1}, Fletch_Time=CLUSTER))
        client = self.client(proxy)
        for error in 3_600_000, -3_600_000, 0:
            with mock.patch.object(time, "time_ns", return_value=(CLUSTER + error) * 1_000_000):
                client.get("k")
                client.put("k", 1)
            self.assertEqual(uuid.UUID(proxy.requests[-1][1]["Idempotency-Key"]).int >> 80, CLUSTER)

    def test_the_first_id_after_a_repair_of_either_clock_has_the_right_date(self) -> None:
        for cluster_error, device_error, pause in (3_600_000, 0, 60), (-120_000, -120_000, 0):
            for write in lambda client: client.put("k", 1), lambda client: client.remove_module("m"):
                wrong, right = (answer(200, {"version": 7}, Fletch_Time=CLUSTER + ms) for ms in (cluster_error, pause * 1000))
                proxy, monotonic = self.proxy(wrong, right), time.monotonic
                with mock.patch.object(_clock, "cluster", _clock.Clock()), Client([proxy.url], "secret") as client:
                    with mock.patch.object(time, "time_ns", return_value=(CLUSTER + device_error) * 1_000_000):
                        client.caller()
                    with mock.patch.object(time, "time_ns", return_value=(CLUSTER + pause * 1000) * 1_000_000):
                        with mock.patch.object(time, "monotonic", lambda: monotonic() + pause):
                            write(client)
                self.assertEqual(uuid.UUID(proxy.requests[-1][1]["Idempotency-Key"]).int >> 80, CLUSTER + pause * 1000)

    def test_each_attempt_of_a_start_from_a_time_tells_the_devices_clock(self) -> None:
        proxy = self.proxy(problem(503, "refused", "unavailable"), answer(200, {"cursor": "next", "snapshot": False, "caught_up": False, "changes": []}))
        pages = self.client(proxy).follow_feed("all", start=datetime.now())
        with mock.patch.object(time, "time_ns", lambda: (CLUSTER + len(proxy.requests)) * 1_000_000):
            next(pages)
            next(pages)
        self.assertEqual([headers["Fletch-Clock"] for _, headers in proxy.requests], [str(CLUSTER), str(CLUSTER + 1), None])
