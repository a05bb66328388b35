"""One HTTP request, and its entry in the record."""

import collections
import contextlib
import http.client
import json
import time
from urllib.parse import urlsplit

from ..record import Version, asks_for_ticket

CONNECTION_SECONDS = 1
"""Long enough not to run out of ports. Short enough that none is left over from an earlier fault."""
JSON_BODIES = ("/v1/decisions", "/v1/users", "/v1/tokens", "/v1/changes", "/v1/tuning", "/v1/backups", "/v1/audit")
JSON_BODIES += ("/v1/watchlists",)


class Api:
    def __init__(self, record, token):
        self.record = record
        self.token = token
        self._idle = collections.defaultdict(list)

    def call(self, url, op, path, data=None, timeout=10, stream=False, method=None, token=None, **notes):
        """Returns the recorded exchange. Its status is None if no whole answer came.

        `notes` say what was asked, for the analysis. Among them, `pinned` is the epoch that the path
        or the cursor names.
        """
        exchange = {"op": op, "node": url, "path": path, **notes, "status": None, "start": self.record.now()}
        try:
            response, body = self._request(url, path, token or self.token, data, timeout, method)
            exchange["end"] = self.record.now()
            exchange.update(self._answer(response, body, stream))
        except (OSError, http.client.HTTPException) as failure:
            exchange.update(end=self.record.now(), error=repr(failure)[:200])
        return self.record.add("exchange", **exchange)

    def rule(self, url, op, path, **request):
        """Makes or revokes a decision. If it could be a late try, the 409 has a ticket, with which it is sent again."""
        first = self.call(url, op, path, **request)
        if not asks_for_ticket(first):
            return first
        path += f"{'&' if '?' in path else '?'}ticket={first['body']['ticket']}"
        return self.call(url, op, path, **request, ticket_asked_at=first["start"])

    def create_token(self, url, user):
        """Its id and its secret, or None. The answer is not recorded, since it has the secret."""
        start = self.record.now()
        with contextlib.suppress(OSError, http.client.HTTPException):
            response, body = request(url, "/v1/tokens", self.token, json.dumps({"user": user}).encode())
            times = {"start": start, "end": self.record.now()}
            self.record.add("create-token", node=url, path="/v1/tokens", status=response.status, **times)
            if response.status in (200, 201):
                return json.loads(body)
        return None

    def _request(self, url, path, token, data, timeout, method):
        opened, connection = self._take_connection(url)
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(connection.close)
            reply = _send(connection, path, token, data, timeout, method)
            on_failure.pop_all()
        self._idle[url].append((opened, connection))
        return reply

    def _take_connection(self, url):
        with contextlib.suppress(IndexError):
            while True:
                opened, connection = self._idle[url].pop()
                if time.monotonic() - opened < CONNECTION_SECONDS:
                    return opened, connection
                connection.close()
        return time.monotonic(), _connection(url)

    def _answer(self, response, body, stream):
        answer = {"status": response.status}
        if (epoch := response.getheader("Coref-Epoch")) is not None:
            answer["epoch"] = int(epoch)
        if gateway := response.getheader("Coref-Gateway"):
            answer["gateway"] = gateway
        if response.status >= 400:
            answer.update(
                content_type=response.getheader("Content-Type"), retry_after=response.getheader("Retry-After")
            )
        if stream and response.status == 200:
            return {**answer, "stream": self.record.keep_stream(body)}
        try:
            return {**answer, "body": _condensed(json.loads(body))}
        except ValueError:
            return {**answer, "body": {}, "unreadable": repr(body[:200])}


def request(url, path, token=None, data=None, timeout=10, method=None):
    """One request that is not recorded: the response and its body."""
    with contextlib.closing(_connection(url)) as connection:
        return _send(connection, path, token, data, timeout, method)


def status_of(url, path, token=None, data=None, timeout=5, method=None):
    """The status of one request that is not recorded, or None."""
    try:
        return request(url, path, token, data, timeout, method)[0].status
    except (OSError, http.client.HTTPException):
        return None


def _connection(url):
    address = urlsplit(url)
    return (http.client.HTTPSConnection if address.scheme == "https" else http.client.HTTPConnection)(address.netloc)


def _send(connection, path, token, data, timeout, method=None):
    connection.timeout = timeout
    if connection.sock:
        connection.sock.settimeout(timeout)
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    if data is not None:
        headers["Content-Type"] = "application/json" if path.startswith(JSON_BODIES) else "application/x-ndjson"
    connection.request(method or ("GET" if data is None else "POST"), path, data, headers)
    response = connection.getresponse()
    return response, response.read()


def _condensed(body):
    """The body with each mention as a Version, which keeps the record small."""
    body.pop("report", None)
    if "mention" in body:
        body["mention"] = Version.of(body["mention"])
    if isinstance(body.get("mentions"), list) and "kind" not in body:
        body["mentions"] = [Version.of(mention) for mention in body["mentions"]]
    if isinstance(body.get("conflicts"), list):
        for conflict in body["conflicts"]:
            conflict.update(kept=Version.of(conflict["kept"]), rejected=Version.of(conflict["rejected"]))
    return body
