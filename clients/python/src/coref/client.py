import json
import os
import ssl
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import nullcontext
from datetime import date, timedelta
from http import HTTPStatus
from typing import Literal

from .analysis import Analysis
from .backups import Backups
from .errors import Refused
from .feed import Feed
from .following import Following, Moment, moment
from .inputs import FILES, Input, Rows, Source, Table, lines_of
from .links import Linking
from .reading import segment, streams_for
from .records import (
    AuditEntry,
    Caller,
    Change,
    Decision,
    Entity,
    Explanation,
    Json,
    Mention,
    Resolved,
    Right,
    Snapshot,
    Token,
    User,
    parse,
)
from .review import Review
from .screening import Screening
from .sources import Sources
from .transport import Answer, Transport
from .watchlists import Watchlists

_MAX_REMOVAL_TRIES = 12  # More than a user has rights, since each that is taken away can make a try fail.


class Client(Analysis, Backups, Following, Linking, Review, Screening, Sources, Watchlists):
    """A running service. Threads may share one.

    `url` is one node or several, and defaults to COREF_URL or http://127.0.0.1:7700; `token` to COREF_TOKEN.
    While no node can answer, a call tries again for `retry_for` seconds, and then raises `Unavailable`.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        retry_for: float = 30,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        url = url or os.environ.get("COREF_URL", "http://127.0.0.1:7700")
        token = token or os.environ.get("COREF_TOKEN")
        if not token:
            raise ValueError("There is no token; pass one, or set COREF_TOKEN.")
        self._transport = Transport(url.split(",") if isinstance(url, str) else url, token.strip(), retry_for, tls)

    def ingest(
        self,
        mentions: Input,
        *,
        source: str | None = None,
        # Skips the checks of a table's ids, and the wait for earlier rows that they need. Off, since two tables that
        # are numbered alike would replace each other's rows. Turn it on if an id means the same mention everywhere.
        # See journal/sources-and-loads.md.
        shared_ids: bool = False,
        # Links the mentions that several sources have of one filing. Off, since two registers that both number their
        # filings from 1 would link strangers. See journal/bugs/tables/filings-of-two-sources-merge.md.
        shared_docs: bool = False,
        wait: bool = False,
        timeout: float | None = None,
    ) -> int:
        """Returns how many were acknowledged. With `wait`, only once a settled snapshot holds them all.

        It takes `Mention`s or dicts, what `frames.mentions` returns, a `File`, or a file's path. With `source`, ids
        become `source:id`, and so do those of filings unless you pass `shared_docs`. A frame or a table without a
        column `revision` replaces the rows of earlier loads that it changes. Unless you pass `shared_ids`, a row that
        plainly names somebody else becomes a conflict instead, and a table that mostly does is `Refused`.
        With `wait`, it raises `Conflict` if one of them has lost a conflict, or displaced another mention in one.
        """
        origin = Source(source, shared_docs)
        is_file = isinstance(mentions, FILES)
        with tempfile.SpooledTemporaryFile(8 << 20) if wait else nullcontext() as receipts:
            # The reader of a file applies the source itself, since it makes the ids of numbered rows from it.
            feed = Feed(self._transport, {} if is_file else origin.parameters(), receipts)
            feed.begin(may_be_table=is_file or isinstance(mentions, Rows), shared_ids=shared_ids)
            with lines_of(mentions, origin) as lines:
                if isinstance(lines, Table):
                    feed.check(lines, shared_ids, timeout)
                acknowledged = feed.send(lines)
                if wait:
                    feed.wait(timeout)
                return acknowledged

    def snapshot(self, epoch: int | None = None) -> Snapshot:
        return parse(Snapshot, self._get(f"/v1/snapshots/{'latest' if epoch is None else epoch}"))

    def mention(self, id: str) -> Resolved:
        return parse(Resolved, self._get(f"/v1/mentions/{segment(id)}"))

    def entity(self, id: str) -> Entity:
        """A retired id gives its successor. Raises `Ambiguous` if the id may stand for several entities."""
        return parse(Entity, self._get(f"/v1/entities/{segment(id)}", limit=1))

    def mentions_of(
        self, entity: str, *, date_from: date | str | None = None, date_to: date | str | None = None
    ) -> Iterator[Mention]:
        """All from one snapshot. Raises `Expired` if that is dropped before the last is read.

        With a first or a last date, such as "2019" or "2019-05-31", those without a `date` are left out.
        """
        items = self._items(f"/v1/entities/{segment(entity)}", "mentions", date_from=date_from, date_to=date_to)
        return (parse(Mention, item) for item in items)

    def assignments(self, epoch: int | None = None) -> Iterator[tuple[str, str]]:
        """Each mention's id with its entity's, from one snapshot: by default the newest."""
        snapshot = self.snapshot(epoch)
        parts = streams_for(snapshot.mentions)
        path = f"/v1/snapshots/{snapshot.epoch}/assignments"
        for part in range(parts):
            for line in self._transport.send("GET", path, {"part": part, "parts": parts}).body.splitlines():
                mention, entity = line.decode().split("\t")
                yield mention, entity

    def explain(self, mention: str) -> Explanation:
        return parse(Explanation, self._get(f"/v1/mentions/{segment(mention)}/explanation"))

    def decide(
        self,
        kind: Literal["same", "different"],
        a: str,
        b: str,
        *,
        author: str | None = None,
        note: str | None = None,
        reference: str | None = None,
        suggestion: str | None = None,
    ) -> Decision:
        """Rules on two mentions. It is durable at once, and shows within two epochs.

        `author` is for shared tokens. `reference` is a case number, which the audit trail keeps.
        With the id of a `suggestion`, it is refused if that is no longer made, or has been answered.
        """
        return self._decide(
            {"kind": kind, "mentions": [a, b], "author": author, "note": note, "suggestion": suggestion}, reference
        )

    def merge(
        self,
        a: Entity,
        b: Entity,
        *,
        author: str | None = None,
        note: str | None = None,
        reference: str | None = None,
        suggestion: str | None = None,
    ) -> Decision:
        """Rules that two entities are one. It is refused if either was merged or split since you fetched it.

        It binds the mentions that they had when you fetched the later of the two.
        """
        ruling = {"kind": "same", "epoch": max(a.epoch, b.epoch), "entities": [a.id, b.id], "seen": [a.epoch, b.epoch]}
        return self._decide(ruling | {"author": author, "note": note, "suggestion": suggestion}, reference)

    def set_apart(
        self,
        entity: Entity,
        mentions: Iterable[str],
        *,
        author: str | None = None,
        note: str | None = None,
        reference: str | None = None,
        suggestion: str | None = None,
    ) -> Decision:
        """Rules that the mentions with these ids are different from all the others that the entity has."""
        apart = [mentions] if isinstance(mentions, str) else list(mentions)
        ruling = {"kind": "different", "epoch": entity.epoch, "entity": entity.id, "apart": apart}
        return self._decide(ruling | {"author": author, "note": note, "suggestion": suggestion}, reference)

    def _decide(self, ruling: Json, reference: str | None) -> Decision:
        body = json.dumps({key: value for key, value in ruling.items() if value is not None}).encode()
        query = {"reference": reference, "ticket": self._ticket("decisions")}
        return parse(Decision, self._transport.send("POST", "/v1/decisions", query, body).confirm("mentions"))

    def revoke(self, decision: str, *, author: str | None = None, reference: str | None = None) -> None:
        query = {"author": author, "reference": reference, "ticket": self._ticket("decisions")}
        self._transport.send("DELETE", f"/v1/decisions/{segment(decision)}", query).confirm("mentions")

    def decisions(
        self, *, mention: str | None = None, status: Literal["held", "waiting", "contradicted", "revoked"] | None = None
    ) -> Iterator[Decision]:
        """The newest first."""
        items = self._items("/v1/decisions", "decisions", mention=mention, status=status)
        return (parse(Decision, item) for item in items)

    def changes(self, after: Moment, up_to: int | None = None, *, history: str | None = None) -> Iterator[Change]:
        """The entities that were created, merged, split and erased between two epochs, and the erased mentions.

        `history` is that of the snapshot `after`. Raises `Forked` if the changes do not lead on from that snapshot.
        """
        items = self._items("/v1/changes", "changes", **{"from": moment(after), "to": up_to, "history": history})
        return (parse(Change, item) for item in items)

    def me(self) -> Caller:
        return parse(Caller, self._get("/v1/me"))

    def users(self) -> list[User]:
        return [parse(User, user) for user in self._get("/v1/users")["users"]]

    def set_rights(self, user: str, rights: Iterable[Right]) -> None:
        """Adds the user, or replaces their rights."""
        path = f"/v1/users/{segment(user)}?ticket={self._ticket('users')}"
        self._send_json("PUT", path, rights=list(rights)).confirm("rights")

    def remove_user(self, user: str) -> None:
        """Takes all their rights, and revokes their tokens."""
        path = f"/v1/users/{segment(user)}"
        pause: dict[str, str] = {}
        for tries_left in reversed(range(_MAX_REMOVAL_TRIES)):
            try:
                self._transport.send("DELETE", path, {"ticket": self._ticket("users"), **pause}).confirm("rights")
                return
            except Refused as refusal:
                if refusal.status != HTTPStatus.CONFLICT or not tries_left:
                    raise
            # Somebody has granted them something meanwhile, perhaps to hold the removal off.
            pause = {"pause_grants": "true"}

    def create_token(
        self, user: str, *, read_only: bool = False, source: str | None = None, expires: timedelta | None = None
    ) -> Token:
        """With `source`, the token sends only ids of that source, and may at most read and export besides."""
        lifetime = None if expires is None else int(expires.total_seconds())
        answer = self._send_json(
            "POST", "/v1/tokens", user=user, read_only=read_only, source=source, expires_in=lifetime
        )
        created = answer.confirm("token" if expires is None else "expires")  # An older service would ignore a lifetime.
        return parse(Token, created | {"read_only": read_only, "source": source})

    def revoke_token(self, id: str) -> None:
        """When it returns, no node accepts the token."""
        self._transport.send("DELETE", f"/v1/tokens/{segment(id)}").confirm("status", "revoked")

    def log_searches(self, on: bool) -> None:
        path = f"/v1/audit/settings?ticket={self._ticket('users')}"
        self._send_json("PUT", path, log_searches=on).confirm("log_searches")

    def audit(
        self,
        *,
        user: str | None = None,
        action: str | None = None,
        about: str | None = None,
        reference: str | None = None,
    ) -> Iterator[AuditEntry]:
        """The oldest first. `about` is the id of a mention, entity, decision or token, or a user's name."""
        items = self._items("/v1/audit", "entries", user=user, action=action, about=about, reference=reference)
        return (parse(AuditEntry, item) for item in items)

    def _ticket(self, kind: str) -> int:
        """Every try of a change carries the same one, so that a late try undoes nothing that came after it."""
        return int(self._transport.send("POST", f"/v1/tickets/{kind}").confirm("ticket")["ticket"])

    def _send_json(self, method: str, path: str, /, **body: object) -> Answer:
        return self._transport.send(method, path, body=json.dumps(body).encode())

    def erase(self, mention: str, *, reference: str | None = None) -> None:
        """Erases a mention for good. That is durable at once, and within two epochs its id raises `Erased`."""
        answer = self._transport.send("DELETE", f"/v1/mentions/{segment(mention)}", {"reference": reference})
        answer.confirm("status", "pending", "erased")

    def purge(self) -> None:
        """Has the bytes of erased mentions removed from every disk now, and not by the service's deadline."""
        self._transport.send("POST", "/v1/purge").confirm("status", "requested")

    def erasures_pending(self) -> int:
        """How many acknowledged erasures may still have bytes on some disk."""
        return int(self._get("/v1/status")["erasures_pending"])
