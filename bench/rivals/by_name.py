"""One entity for each name, ignoring case, accents, punctuation and word order."""

from .names import words
from .records import mentions


def resolve(files):
    for mention in mentions(files):
        yield mention["id"], " ".join([mention["type"], *sorted(words(mention["name"]))])
