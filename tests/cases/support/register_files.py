"""Writes and loads files of BODS, FollowTheMoney and Senzing, and reads the owners that a service then shows."""

import urllib.parse

from command_line import at, last_line, write_mentions
from harness import chance, company_name, person_name, require
from recovery import settle


def load(service, folder, kind, lines, *options):
    """Sends a file of the source `r`. False if it is refused, with exit code 2."""
    file = write_mentions(folder / f"{kind}-{len(list(folder.glob('*.json')))}.json", lines)
    done = at(service, "ingest", file, "--format", kind, "--source", "r", "--wait", *options)
    require(done.returncode in (0, 2), f"ingest exited with {done.returncode}: {last_line(done)}")
    return done.returncode == 0


def entity(service, key):
    """None if the mention is not served."""
    return (service.get(f"/v1/mentions/{urllib.parse.quote('r:' + key)}") or {}).get("entity")


def relations(service, key, route="owners", **filters):
    found = require(entity(service, key), f"{key} is not served")
    answer = require(service.get(f"/v1/entities/{found}/{route}?{urllib.parse.urlencode(filters)}"), f"no {route}")
    return [relation for link in answer["links"] for relation in link.get("relations", [])]


def holdings(service, key, **filters):
    """The sorted pairs of an owner's id and its share."""
    found = relations(service, key, **filters)
    return sorted((it["from"].rpartition(":")[2], it.get("share")) for it in found)


def owners(service, company, on="2026-01-01"):
    """The sorted ids of the mentions that own this mention's entity on that day, once all that was sent has settled."""
    settle(service)
    found = require(service.get(f"/v1/mentions/{urllib.parse.quote(company)}"), f"{company} is not served")["entity"]
    links = require(service.get(f"/v1/entities/{found}/owners?on={on}"), "no owners")["links"]
    return sorted(relation["from"] for link in links for relation in link["relations"])


def statement(record, kind, date, status="new", published=None, **details):
    """One of BODS 0.4."""
    return {
        "statementId": f"{chance.getrandbits(128):032x}",
        "declarationSubject": "c",
        "statementDate": date,
        "publicationDetails": {"publicationDate": published or date[:10], "bodsVersion": "0.4"},
        "recordId": record,
        "recordType": kind,
        "recordStatus": status,
        "recordDetails": details,
    }


def company_and_person():
    return [
        statement("c", "entity", "2010-01-01", name=company_name()),
        statement("p", "person", "2010-01-01", names=[{"fullName": person_name()}]),
    ]


def relationship(date, interests, status="new", published=None):
    return statement(
        "o", "relationship", date, status, published, subject="c", interestedParty="p", interests=interests
    )


def shares(percent, start, **others):
    return {"type": "shareholding", "share": {"exact": percent}, "startDate": start, **others}


def bods(record, kind, year, **details):
    """A statement of BODS 0.4 with only the fields that identify and date it."""
    return {"recordId": record, "recordType": kind, "statementDate": f"{year}-01-01", "recordDetails": details}


def bods_person(record, year):
    return bods(record, "person", year, names=[{"fullName": person_name()}])


def bods_holding(record, party, subject, year, since):
    interests = [shares(100, f"{since}-01-01")]
    return bods(record, "relationship", year, subject=subject, interestedParty=party, interests=interests)


def old_statement(key, kind, date, **fields):
    """One of BODS 0.2."""
    return {"statementID": key, "statementType": f"{kind}Statement", "statementDate": date, **fields}


def old_person(key, date="2010-01-01", name=None, **fields):
    return old_statement(key, "person", date, names=[{"fullName": name or person_name()}], **fields)


def old_ownership(key, date, company, person, interests, **fields):
    ends = {
        "subject": {"describedByEntityStatement": company},
        "interestedParty": {"describedByPersonStatement": person},
    }
    return old_statement(key, "ownershipOrControl", date, interests=interests, **ends, **fields)


def ftm(key, schema, **properties):
    lists = {name: value if isinstance(value, list) else [value] for name, value in properties.items()}
    return {"id": key, "schema": schema, "properties": lists}


def senzing(key, kind, *pointers):
    """Each pointer is a pair of a key and a role."""
    name = {"NAME_FULL": person_name()} if kind == "PERSON" else {"NAME_ORG": company_name()}
    features = [{"RECORD_TYPE": kind}, name, {"REL_ANCHOR_DOMAIN": "REG", "REL_ANCHOR_KEY": key}]
    features += [
        {"REL_POINTER_DOMAIN": "REG", "REL_POINTER_KEY": to, "REL_POINTER_ROLE": role} for to, role in pointers
    ]
    return {"DATA_SOURCE": "REG", "RECORD_ID": key, "FEATURES": features}
