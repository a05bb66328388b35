import socket
import tempfile
import threading
import unittest

from corefcheck.clients.api import Api
from corefcheck.record import Record

CHUNKED = b"HTTP/1.1 200 OK\r\nCoref-Epoch: 4\r\nTransfer-Encoding: chunked\r\n\r\n5\r\na\te1\n\r\n"


class Streams(unittest.TestCase):
    def test_a_stream_that_ends_cleanly_is_kept(self):
        record, exchange = self.receive(CHUNKED + b"0\r\n\r\n")
        self.assertEqual(
            (200, 4, b"a\te1\n"), (exchange["status"], exchange["epoch"], record.stream(exchange["stream"]))
        )

    def test_a_stream_that_breaks_is_no_answer(self):
        self.assertIsNone(self.receive(CHUNKED)[1]["status"])

    def receive(self, reply):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        with socket.create_server(("127.0.0.1", 0)) as server:

            def answer():
                with server.accept()[0] as connection:
                    connection.recv(4096)
                    connection.sendall(reply)

            threading.Thread(target=answer).start()
            record = Record(folder.name)
            return record, Api(record, "token").call(
                f"http://127.0.0.1:{server.getsockname()[1]}", "assignments", "/", stream=True
            )
