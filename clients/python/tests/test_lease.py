import queue
import unittest
from unittest import mock

from fletch._lease import Lease
from fletch._watch import _chunks


@mock.patch("fletch._lease.time", **{"monotonic.return_value": 100.0})
class Leases(unittest.TestCase):
    """The clock stands still, so these lengths are exact."""

    def test_it_lasts_as_long_as_its_proxy_says(self, time: mock.Mock) -> None:
        lease = Lease(100, 100)
        self.assertEqual(lease.left, 2)
        lease.renew(b"0 500")
        self.assertEqual(lease.left, 0.5)
        time.monotonic.return_value = 100.51
        self.assertTrue(lease.ended)

    def test_a_watch_waits_no_longer_than_it_lasts(self, _: mock.Mock) -> None:
        lease = Lease(100, 100)
        lease.renew(b"0 500")
        with mock.patch("threading.Thread"), mock.patch("queue.SimpleQueue") as made:
            made().get.side_effect = queue.Empty
            self.assertIsNone(next(_chunks(mock.Mock(), lease)))
        made().get.assert_called_once_with(timeout=0.5)
