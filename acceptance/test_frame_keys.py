"""The ids of a frame's rows and filings, and rows that repeat its header."""

import coref
import pandas as pd
import pytest
from coref import frames

FILING = {"doc": ["year", "number"]}


def filings(*rows):
    return pd.DataFrame([(n, "Ann Quill", *row) for n, row in enumerate(rows)], columns=["id", "name", *FILING["doc"]])


def test_a_filing_has_all_of_its_parts_or_none():
    made = frames.mentions(filings(("2019", "7"), ("NA", "7"), ("NULL", None)), type="person", columns=FILING)
    assert [mention.doc for mention in made] == ["2019 7", "NA 7", None]


@pytest.mark.parametrize(("number", "fault"), [(None, "lacks"), ("NULL", "lacks"), ("1.19313E+17", "lost digits")])
@pytest.mark.parametrize("read", [frames.mentions, coref.resolve])
def test_a_filing_with_a_bad_part_is_refused(read, number, fault):
    with pytest.raises(ValueError, match=fault):
        list(read(filings(("2019", number)), type="person", columns=FILING))


def test_a_repeated_header_is_skipped_although_a_column_was_added():
    frame = pd.DataFrame([("1", "Name", "Leeds"), ("ID", "Name", "City")], columns=["ID", "Name", "City"])
    assert [mention.id for mention in frames.mentions(frame.assign(type="person"))] == ["1"]


@pytest.mark.parametrize(
    "header", [("ref", "Full Name", "town"), ("No.", "OFFICER_NAME", "town"), ("id", "Nachname", "city")]
)
def test_a_repeated_header_is_skipped_although_columns_were_renamed(header):
    frame = pd.DataFrame(
        [("1", "Full Name", "Leeds"), header, ("b", "No Name", "York")], columns=["id", "name", "city"]
    )
    assert [mention.id for mention in frames.mentions(frame, type="company")] == ["1", "b"]


def test_a_second_header_in_another_order_is_refused():
    frame = pd.DataFrame([("1", "Ann Quill", "Leeds"), ("id", "city", "name")], columns=["id", "name", "city"])
    with pytest.raises(ValueError, match="second header"):
        list(frames.mentions(frame, type="person"))
