"""A reply from a Spark port counts as served if any of its frames has data, whatever refusals come first."""

import struct
import unittest
from pathlib import Path

from corefcheck.faults.unauthenticated import spark_attempts


def frame(kind, payload):
    return struct.pack(">qb", len(payload) + 9, kind) + payload


class SparkDownloads(unittest.TestCase):
    def test_data_after_a_failure_is_noticed(self):
        download = spark_attempts([Path("/etc/secret")])[0]
        failure = frame(8, b"Stream '/jars/x' was not found.")
        self.assertFalse(download.served(failure * 2))
        self.assertTrue(download.served(failure + frame(7, b"/files/secret") + b"the file"))
        self.assertTrue(download.served(failure + frame(1, b"a block")))
