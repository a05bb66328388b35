"""A client for coref. `coref.frames` turns data frames into mentions, and answers into data frames."""

from .client import Client
from .errors import BadInput, CorefError, Erased, Expired, NotFound, Refused, Unavailable
from .records import (
    Alternative,
    AuditEntry,
    Caller,
    Change,
    Decision,
    Entity,
    Explanation,
    Mention,
    Resolved,
    Snapshot,
    Token,
    User,
)

__all__ = [
    "Alternative",
    "AuditEntry",
    "BadInput",
    "Caller",
    "Change",
    "Client",
    "CorefError",
    "Decision",
    "Entity",
    "Erased",
    "Expired",
    "Explanation",
    "Mention",
    "NotFound",
    "Refused",
    "Resolved",
    "Snapshot",
    "Token",
    "Unavailable",
    "User",
]
