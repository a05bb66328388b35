"""The calls of `Client` that list sources and withdraw mentions."""

import json
from collections.abc import Iterable
from itertools import islice
from numbers import Integral

from . import loads
from .errors import BadInput
from .feed import Feed, placed
from .reading import Reader

_IDS_A_REQUEST = 5000


class Sources(Reader):
    def sources(self) -> dict[str, int]:
        """How many mentions each source has. A mention's source is what its id has before the first colon."""
        return dict(sorted((it["name"], it["mentions"]) for it in self._items("/v1/sources", "sources")))

    def withdraw(
        self,
        ids: Iterable[str | int],
        *,
        source: str | None = None,
        wait: bool = False,
        timeout: float | None = None,
    ) -> int:
        """Takes mentions out of the snapshots, until a later `ingest` or a higher revision brings them back.

        With `source`, the ids are `source:id`. Returns how many of them name a mention; the others change nothing.
        With `wait`, it returns only once a settled snapshot is without them.
        """
        feed = Feed(self._transport, {}, None)
        start = feed.barrier()
        query = {"source": source, "ticket": loads.draw_number(self._transport)}
        left, sent, unknown = iter([ids] if isinstance(ids, str) else ids), 0, 0
        while some := list(islice(left, _IDS_A_REQUEST)):
            body = "\n".join(json.dumps({"id": str(id) if isinstance(id, Integral) else id}) for id in some).encode()
            try:
                answer = self._transport.send("POST", "/v1/withdrawals", query, body).confirm("acknowledged")
            except BadInput as refusal:
                raise placed(refusal, sent) from None
            sent, unknown = sent + len(some), unknown + answer["unknown"]
        if wait:
            feed.await_settled(timeout)
        feed.require_not_lost(start)
        return sent - unknown
