"""A client for coref. `coref.frames` turns data frames into mentions, and answers into data frames."""

from .client import Client
from .errors import BadInput, CorefError, Expired, NotFound, Refused, Unavailable
from .records import Alternative, Change, Decision, Entity, Explanation, Mention, Resolved, Snapshot

__all__ = [
    "Alternative",
    "BadInput",
    "Change",
    "Client",
    "CorefError",
    "Decision",
    "Entity",
    "Expired",
    "Explanation",
    "Mention",
    "NotFound",
    "Refused",
    "Resolved",
    "Snapshot",
    "Unavailable",
]
