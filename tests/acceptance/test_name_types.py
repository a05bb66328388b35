"""How `coref extract` settles the type of a name, and writes it. None of this needs the extra."""

import json

from coref.extract import filings
from coref.extract.name_types import NameTypes
from coref.extract.records import Name, TaggedDocument


def settled(*documents: str) -> str:
    """Documents are written as "p Ann Quill, c Quill Ltd". Returns the first, after the run of them all."""
    kinds = {"p": "person", "c": "company"}
    tagged = [[Name(it[2:], kinds[it[0]], 0.9, "", "") for it in document.split(", ")] for document in documents]
    types = NameTypes()
    for names in tagged:
        types.count(names)
    return ", ".join(f"{name.type[0]} {name.text}" for name in types.settle(tagged[0]))


def test_a_name_takes_the_type_that_it_mostly_has_in_its_document():
    assert settled("c Volcker, p Volcker, p VOLCKER") == "p Volcker, p Volcker, p VOLCKER"


def test_a_short_form_follows_the_full_name_of_its_document():
    assert settled("p Paul Volcker, c Volcker, c Volcker, p Volcker").count("c ") == 0
    assert settled("c Quill Ltd, p Quill, p Quill, c Quill").count("p ") == 0


def test_a_name_follows_a_clear_majority_of_the_other_documents():
    assert settled("c Volcker", "p Volcker", "p Volcker") == "p Volcker"
    assert settled("c Volcker", *["p Paul Volcker, p Volcker, c Volcker, c Volcker"] * 2) == "p Volcker"
    assert settled("c Volcker", "p Volcker") == "c Volcker"
    assert settled("c Morgan", *["p Morgan"] * 3, *["c Morgan"] * 2) == "c Morgan"


def test_a_person_and_a_company_of_one_name_stay_apart():
    assert settled("p Gerald Ford, p Ford", "c Ford", "c Ford") == "p Gerald Ford, p Ford"
    assert settled("p Michael Dell, c Dell") == "p Michael Dell, c Dell"
    for both in "p Henry Ford, c Ford Motor, p Ford, c Ford, c Ford", "p John Smith, c John Smith Ltd":
        assert settled(both) == both


def test_a_very_long_document_is_written_as_several_filings_that_each_fit_a_line():
    names = [Name(f"Ann Quill {number}", "person", 1, "é" * 600, "file:///a") for number in range(2000)]
    lines = list(filings.lines(TaggedDocument("d", None, names), revision=0))
    assert max(map(len, lines)) < 1 << 20
    assert [json.loads(line)["doc"] for line in lines] == ["d", "d-2", "d-3", "d-4", "d-5", "d-6"]
    assert [it["name"] for line in lines for it in json.loads(line)["mentions"]] == [name.text for name in names]


def test_where_a_long_document_is_divided_depends_neither_on_its_address_nor_on_types():
    def written(kind: str, url: str) -> list[bytes]:
        names = [Name(f"Ann Quill {number}", kind, 1, "She signed.", url) for number in range(9000)]
        return list(filings.lines(TaggedDocument("d", None, names), revision=0))

    near, far = written("person", "file:///a.pdf"), written("company", f"file:///{'archive/' * 400}a.pdf#page=7")
    sizes = [[len(json.loads(line)["mentions"]) for line in lines] for lines in (near, far)]
    assert len(near) > 1 and sizes[0] == sizes[1]
    assert max(map(len, far)) < 1 << 20
    assert all(it["_url"].endswith("/archive/a.pdf#page=7") for line in far for it in json.loads(line)["mentions"])
