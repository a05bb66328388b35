"""Entity resolution: `resolve` for a data frame, and `Client` for a running service.

`coref.frames` turns data frames into mentions, and a service's answers into data frames.
"""

from .analysis import Hits, Profile, Value
from .backups import Backup, BackupTarget
from .batch import resolve
from .client import Client
from .errors import (
    Ambiguous,
    BackupFailed,
    BadInput,
    Conflict,
    CorefError,
    Erased,
    Expired,
    Forked,
    NotFound,
    Refused,
    Unavailable,
)
from .following import History, MentionChange, MentionChanges, Stay, Watched, Watchlist
from .inputs import File
from .links import Edge, Filings, Link, Links, Network, Owners, Path, Paths, Relation
from .records import (
    Alternative,
    AuditEntry,
    Caller,
    Change,
    Decision,
    Entity,
    Explanation,
    Mention,
    Reason,
    Resolved,
    Snapshot,
    Token,
    User,
)
from .review import Question, Suggestion, Tuning
from .screening import Match, Screened
from .watchlists import StoredWatchlist

__all__ = [
    "Alternative",
    "Ambiguous",
    "AuditEntry",
    "Backup",
    "BackupFailed",
    "BackupTarget",
    "BadInput",
    "Caller",
    "Change",
    "Client",
    "Conflict",
    "CorefError",
    "Decision",
    "Edge",
    "Entity",
    "Erased",
    "Expired",
    "Explanation",
    "File",
    "Filings",
    "Forked",
    "History",
    "Hits",
    "Link",
    "Links",
    "Match",
    "Mention",
    "MentionChange",
    "MentionChanges",
    "Network",
    "NotFound",
    "Owners",
    "Path",
    "Paths",
    "Profile",
    "Question",
    "Reason",
    "Refused",
    "Relation",
    "Resolved",
    "Screened",
    "Snapshot",
    "Stay",
    "StoredWatchlist",
    "Suggestion",
    "Token",
    "Tuning",
    "Unavailable",
    "User",
    "Value",
    "Watched",
    "Watchlist",
    "resolve",
]
