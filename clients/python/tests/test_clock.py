import time
import uuid
from unittest import mock

from fletch import _clock

from .scripted import Case, answer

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
