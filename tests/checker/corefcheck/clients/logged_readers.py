"""A user whose searches are logged. Each has a case number of its own, by which its audit entry is found."""

import itertools
import json
import random
from urllib.parse import urlencode

from .api import Api, status_of
from .writers import Writers


class LoggedReaders:
    def __init__(self, api: Api, writers: Writers, user: str) -> None:
        self._api = api
        self._writers = writers
        self._user = user
        self._numbers = itertools.count()
        self._token: str | None = None

    def sign_in(self, url: str) -> None:
        """Switches the logging on and adds the user, unless that is done."""
        if self._token:
            return
        changes = {"/v1/audit/settings": {"log_searches": True}, f"/v1/users/{self._user}": {"rights": ["read"]}}
        for path, body in changes.items():
            if status_of(url, path, self._api.token, json.dumps(body).encode(), method="PUT") != 200:
                return
        if created := self._api.create_token(url, self._user):
            self._token = created["token"]

    def search(self, rng: random.Random, url: str) -> None:
        if self._token and self._writers.sent:
            reference = f"{self._user}-{next(self._numbers)}"
            query = urlencode({"name": self._writers.pick(rng)["name"], "limit": 2, "reference": reference})
            self._api.call(url, "logged-search", f"/v1/search?{query}", token=self._token, reference=reference)
