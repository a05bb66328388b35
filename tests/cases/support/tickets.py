"""What a live client does when a plain decision or revocation could be a delayed try (docs/api.md)."""

import json


def path_to_repeat(path: str, status: int | None, body: bytes) -> str | None:
    """The same path with the ticket that a 409 offers, or None after any other answer."""
    if status != 409 or not path.startswith("/v1/decisions") or "ticket" not in (problem := json.loads(body)):
        return None
    return f"{path}{'&' if '?' in path else '?'}ticket={problem['ticket']}"
