"""The id of a mention or of a filing, from one cell or several, as KeyCells makes it for the commands."""

import re

# As MissingValues.isNullMarker for the commands.
_NO_ID = set(
    r"""NULL Null null (null) None NaN nan NA <NA> N/A n/a #N/A undefined \N NaT #REF! #VALUE! #NAME? #NUM!
    #DIV/0!""".split()
)
# As MissingValues for the commands: the letters of a `doc` that names no filing, and some exact spellings.
_NO_FILING = set(
    r"""na none null nan nil unknown unknownunknown notknown noname notavailable notapplicable notgiven notprovided
    notstated withheld redacted undisclosed tbd undefined missing blank empty unspecified notspecified notset nodata
    novalue \N NaT #REF! #VALUE! #NAME? #NUM! #DIV/0!""".split()
)
_ROUNDED = re.compile(r"[0-9]([.,][0-9]+)?[Ee]\+[1-9][0-9]|[0-9]\.[0-9]+E(1[6-9]|[2-9][0-9])")


def mention_id(parts: list[str], position: int) -> str:
    id = _join_unrounded("id", parts, position)
    is_none = id and _NO_ID.issuperset(filter(None, parts))
    if is_none or id != id.strip():
        raise _refusal("id", id, position, "stands for none" if is_none else "begins or ends with a no-break space")
    return id


def filing_id(parts: list[str], position: int) -> str:
    """One cell is kept as it was written, since the service knows that "NULL" names no filing."""
    doc = _join_unrounded("doc", parts, position)
    # In front of a number, "NA" is a code, as of Naples or Namibia.
    judged = [part for part in parts[:-1] if part != "NA"] + parts[-1:]
    if len(parts) == 1 or all(map(names_a_filing, judged)):
        return doc
    if any(map(names_a_filing, parts)):
        raise _refusal("doc", doc, position, "lacks one of its parts, so it may name many filings")
    return ""


def names_a_filing(doc: str) -> bool:
    letters = "".join(filter(str.isalnum, doc.lower()))
    return bool(letters) and _NO_FILING.isdisjoint((doc, letters))


def _join_unrounded(field: str, parts: list[str], position: int) -> str:
    text = " ".join(filter(None, parts))
    if any(map(_ROUNDED.fullmatch, parts)):
        raise _refusal(field, text, position, "has lost digits to rounding")
    return text


def _refusal(field: str, text: str, position: int, fault: str) -> ValueError:
    return ValueError(
        f"The row at position {position} has the {field} {text!r}, which {fault}."
        f" Mend it, or if that is its {field}, send the row as a Mention."
    )
