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


def renamed(*row):
    frame = pd.DataFrame([("1", "Full Name", "Leeds"), row, ("b", "NO_NAME", "York")], columns=["id", "name", "city"])
    return [mention.id for mention in frames.mentions(frame, type="company")]


def test_a_repeated_header_is_skipped_although_its_name_was_renamed():
    assert renamed("id", "Nachname", "city") == ["1", "b"]


@pytest.mark.parametrize("header", [("ref", "Full Name", "town"), ("No.", "OFFICER_NAME", "town")])
def test_what_only_seems_to_be_a_header_is_refused(header):
    with pytest.raises(ValueError, match="position 1 seems to be a header"):
        renamed(*header)


def test_a_row_with_a_digit_is_no_former_header():
    assert renamed("a", "Company Name", "Paris 8") == ["1", "a", "b"]


def test_a_second_header_in_another_order_is_refused():
    frame = pd.DataFrame([("1", "Ann Quill", "Leeds"), ("id", "city", "name")], columns=["id", "name", "city"])
    with pytest.raises(ValueError, match="second header"):
        list(frames.mentions(frame, type="person"))
