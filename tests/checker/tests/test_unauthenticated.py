"""A reply from a worker's port counts as served if anything follows the challenge."""

import unittest

from corefcheck.faults.unauthenticated import PEER_CALLS


class PeerCalls(unittest.TestCase):
    def test_whatever_follows_the_challenge_is_noticed(self):
        challenge = b"0123456789abcdef" * 2
        for call in PEER_CALLS:
            self.assertFalse(call.served(b""))
            self.assertFalse(call.served(challenge))
            self.assertFalse(call.served(b"HTTP/1.1 400 Bad Request\r\ncontent-length: 0\r\n\r\n"))
            self.assertTrue(call.served(challenge + b"f" * 64))
            self.assertTrue(call.served(challenge + b"\0\0\0\5call\1"))
            self.assertTrue(call.served(b"\0\0\0\5call\0"))
