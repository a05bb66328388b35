"""ZooKeeper's voters hold the same data. A difference may failure no client until that voter leads."""

import collections

from .history import Violation

SETTLING = 20
"""The "some seconds after a voter has started" in which the OpenAPI file lets its digest differ."""


def voters_hold_the_same_tree(history):
    """A voter that is missing from a reading may have started again, and so gets that time anew."""
    differs_since = {}
    for trees in history.of("trees"):
        digests = trees["digests"]
        usual = collections.Counter(digests.values()).most_common(1)
        odd = [voter for voter, digest in digests.items() if digest != usual[0][0]]
        differs_since = {voter: differs_since.get(voter, trees["end"]) for voter in odd}
        for voter, since in differs_since.items():
            if trees["end"] - since > SETTLING:
                yield Violation("voters", f"the tree of {voter} has differed since {since:.0f} s: {digests}", trees)


CHECKS = [voters_hold_the_same_tree]
