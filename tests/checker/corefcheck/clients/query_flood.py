"""Thousands of clients at one node. Only their statuses are counted: the other clients record meanwhile."""

import asyncio
import collections
import random
import re
import time
from urllib.parse import quote

CLIENTS = 2000
GIVE_UP = 10
"""Seconds, as for every other query."""


def search(host, port, token, names, seconds):
    """Each client sends its next search as soon as it has an answer. Counts statuses, and failures by name."""
    outcomes, deadline = collections.Counter(), time.monotonic() + seconds

    async def ask(reader, writer):
        name = random.choice(names)
        at = random.randrange(len(name))  # A typo, so that few answers can come from memory.
        path = f"/v1/search?name={quote(name[:at] + random.choice('aeiou') + name[at + 1 :])}&limit=100"
        writer.write(f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        head = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(re.search(rb"(?i)content-length: *(\d+)", head)[1]))
        return int(head.split()[1])

    async def client():
        await asyncio.sleep(random.random())
        writer = None
        try:
            reader, writer = await asyncio.wait_for(asyncio.open_connection(host, port), GIVE_UP)
            while time.monotonic() < deadline:
                outcomes[await asyncio.wait_for(ask(reader, writer), GIVE_UP)] += 1
        except (OSError, EOFError, asyncio.TimeoutError) as failure:  # noqa: UP041, for Python 3.10
            outcomes[type(failure).__name__] += 1
        finally:
            if writer:
                writer.close()

    async def everyone():
        await asyncio.gather(*(client() for _ in range(CLIENTS)))

    asyncio.run(everyone())
    return outcomes
