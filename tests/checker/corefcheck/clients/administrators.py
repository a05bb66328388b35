"""An administrator who creates and revokes personal tokens, their user, and a reader of the audit trail."""

import collections
import json


class Administrators:
    def __init__(self, api, readers, urls, user):
        self._api = api
        self._readers = readers
        self._urls = urls
        self._user = user
        self._has_rights = False
        self._tokens = collections.deque(maxlen=4)
        self._unrevoked = collections.deque()

    def step(self, rng):
        """Revokes the last token, or creates the next."""
        url = rng.choice(self._urls)
        if not self._has_rights:
            rights = json.dumps({"rights": ["read"]}).encode()
            exchange = self._api.call(url, "set-rights", f"/v1/users/{self._user}", rights, method="PUT")
            self._has_rights = exchange["status"] == 200
        elif self._unrevoked:
            token_id = self._unrevoked[0]
            request = {"method": "DELETE", "timeout": 30, "token_id": token_id}
            if self._api.call(url, "revoke-token", f"/v1/tokens/{token_id}", **request)["status"] == 200:
                self._unrevoked.popleft()
        elif created := self._api.create_token(url, self._user):
            self._tokens.append(created)
            self._unrevoked.append(created["id"])

    def use_token(self, rng, url):
        if self._tokens:
            created = rng.choice(list(self._tokens)[-rng.choice([1, 4]) :])
            self._api.call(url, "me", "/v1/me", token=created["token"], token_id=created["id"])

    def read_audit_trail(self, rng):
        """Whether the listing reached its end."""
        return self._readers.pages(rng, rng.choice(self._urls), "audit", "/v1/audit", 1000, 1000) is not None
