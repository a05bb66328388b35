"""Sends a request to one node after another until it is answered. Every request of the API is safe to repeat."""

import http.client
import json
import random
import re
import ssl
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from urllib.parse import urlencode, urlsplit

from .errors import Ambiguous, BadInput, Erased, Expired, Forked, NotFound, Refused, Unavailable
from .records import Json

_SILENCE_SECONDS = 30
_BLANK_LINES = "Coref-Blank-Lines"  # Lets a sparse stream show that it is alive.
_PIECE_BYTES = 1 << 16
_OF_LINES = ("/v1/mentions", "/v1/loads", "/v1/matches")
_REFUSALS = {400: BadInput, 404: NotFound, 410: Expired}


@dataclass(frozen=True)
class Answer:
    url: str
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self) -> Json:
        try:
            document: Json = json.loads(self.body)
        except ValueError:
            raise self._foreign() from None
        if not isinstance(document, dict):
            raise self._foreign()
        return document

    def confirm(self, field: str, *values: str) -> Json:
        """The answer to a change has this field, with one of the values if any is given. A maintenance page has not."""
        document = self.json()
        if field not in document or (values and document[field] not in values):
            raise self._foreign()
        return document

    def _foreign(self) -> Refused:
        return Refused(f"{self.url} answered {self.status}, and not as coref does; check the URL.", self.status, {})


class Transport:
    def __init__(self, urls: Sequence[str], token: str, retry_for: float, tls: ssl.SSLContext | None) -> None:
        for url in urls:
            if urlsplit(url).scheme not in ("http", "https"):
                raise ValueError(f"The URL is {url!r}; expected one such as http://127.0.0.1:7700")
        self._urls = list(urls)
        self._token = token
        self._retry_for = retry_for
        self._tls = tls
        self._turn = random.randrange(len(urls))

    def send(self, method: str, path: str, query: Mapping[str, object] = {}, body: bytes | None = None) -> Answer:
        """Waits out a 429 for as long as it takes, and a 5xx or no answer for `retry_for` seconds."""
        given = {name: value for name, value in query.items() if value is not None}
        target = f"{path}?{urlencode(given)}" if given else path
        failures, deadline, turn = 0, 0.0, self._turn  # Its own turn, since other threads move the common one.
        untrusted: set[str] = set()
        key = str(uuid.uuid4())
        while True:
            url = self._urls[turn % len(self._urls)]
            try:
                answer = self._attempt(url, method, target, body, key)
            except ssl.SSLCertVerificationError as refusal:
                trouble = f"{url} has a certificate that is not trusted; pass `tls`."
                untrusted.add(url)
                if untrusted.issuperset(self._urls):
                    raise Unavailable(trouble) from refusal
            except (OSError, http.client.HTTPException) as broken:
                trouble = f"{url} cannot be reached ({broken!r}); check the URL, and that it runs."
            else:
                if answer.status == 429:
                    failures = 0
                    self._turn = turn = turn + 1
                    time.sleep(_retry_after(answer) * random.uniform(1, 1.25))
                    continue
                if answer.status < 500 and answer.status != 408:
                    return _unless_refused(answer)
                trouble = f"{url} answered {answer.status}: {answer.body[:300].decode(errors='replace')}"
            deadline = deadline if failures else time.monotonic() + self._retry_for
            failures += 1
            self._turn = turn = turn + 1
            if failures >= len(self._urls):
                if time.monotonic() >= deadline:
                    raise Unavailable(trouble)
                time.sleep(0.025 * 2 ** min(failures, 5) * random.uniform(1, 1.25))

    def _attempt(self, url: str, method: str, target: str, body: bytes | None, key: str) -> Answer:
        """Reads the whole body, so that a stream that breaks is an error, and never a short answer."""
        parts = urlsplit(url)
        connection = (
            http.client.HTTPSConnection(parts.netloc, timeout=_SILENCE_SECONDS, context=self._tls)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=_SILENCE_SECONDS)
        )
        headers = {"Authorization": f"Bearer {self._token}", _BLANK_LINES: "true", "Idempotency-Key": key}
        if body is not None:
            headers["Content-Type"] = "application/x-ndjson" if target.startswith(_OF_LINES) else "application/json"
            headers["Content-Length"] = str(len(body))
        # The timeout is for each piece, so that a slow link is not taken for a silent one.
        pieces = body and (body[i : i + _PIECE_BYTES] for i in range(0, len(body), _PIECE_BYTES))
        try:
            connection.request(method, parts.path.rstrip("/") + target, pieces, headers)
            response = connection.getresponse()
            framed = response.chunked or response.length is not None
            content = response.read()
            if not framed and not content:  # The library takes the connection's end for that of the head.
                raise http.client.IncompleteRead(content)
            if _BLANK_LINES in response.headers:
                content = re.sub(rb"\n\n+", b"\n", content).lstrip(b"\n")
            return Answer(url, response.status, response.headers, content)
        finally:
            connection.close()


def _retry_after(answer: Answer) -> int:
    seconds = answer.headers.get("Retry-After", "")
    return int(seconds) if seconds.isdigit() else 1


def _unless_refused(answer: Answer) -> Answer:
    if answer.status < 300:
        return answer
    problem = answer.json()
    if "candidates" in problem:
        detail = problem.get("detail", "The entity was split, so its id is in doubt; choose one of the `candidates`.")
        raise Ambiguous(str(detail), answer.status, problem)
    flagged = Erased if problem.get("erased") else Forked if problem.get("forked") else None
    refusal = flagged or _REFUSALS.get(answer.status, Refused)
    raise refusal(str(problem.get("detail", problem)), answer.status, problem)
