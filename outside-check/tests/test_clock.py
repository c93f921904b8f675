"""A stamp from another machine must fall within its bounds, and have none unless it was measured on both sides."""

import socket
import threading
import time
import unittest

import clock


class Clock(unittest.TestCase):
    def test_the_true_time_is_within_the_bounds(self):
        sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sock.bind(("127.0.0.1", 0))
        threading.Thread(target=clock.serve, args=(sock,), daemon=True).start()
        before = clock.measure(*sock.getsockname())
        sooner, stamp, later = time.time(), time.monotonic(), time.time()
        earliest, latest = clock.bounds(stamp, [before, clock.measure(*sock.getsockname())])
        self.assertTrue(earliest <= later and sooner <= latest < earliest + 1)

    def test_drift_widens_the_bounds_and_only_the_nearest_count(self):
        measured = [{"at": at, "least": ahead, "most": ahead + 1} for at, ahead in ((0, 50), (9, 100), (11, 103), (20, 200))]
        self.assertEqual(clock.bounds(10, measured), (110, 114))
        with self.assertRaises(ValueError):
            clock.bounds(21, measured)
