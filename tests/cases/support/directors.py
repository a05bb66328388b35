"""A register of 4,700 people, 700 of them called Wei Wang, and one director with very many filings."""

import collections

from harness import birth_date, chance, company_name, person, word

GIVEN, FAMILY, JOBS = [word(3) for _ in range(300)], [word(4) for _ in range(4000)], [word(4) for _ in range(60)]
TOWNS, STREETS = [(word(4), chance.randint(100, 999)) for _ in range(300)], [word(4) for _ in range(4000)]


def home():
    town, area = chance.choice(TOWNS)
    address = f"{chance.randint(1, 200)} {chance.choice(STREETS)} Road"
    return {"address": address, "city": town, "postcode": f"{area}{chance.randint(10, 99)}"}


def register(director, filings, addresses, companies, dated=0.3):
    """Each of his filings has one of his addresses, one of his companies, and any occupation."""
    mentions = []
    for n in range(4700):
        name = "Wei Wang" if n < 700 else f"{chance.choice(GIVEN)} {chance.choice(FAMILY)}"
        own, born = home() | {"org": company_name(), "occupation": chance.choice(JOBS)}, {"birth_date": birth_date()}
        for i in range(chance.randint(1, 3)):
            mentions.append(person(f"{n}-{i}", name, **own, **(born if chance.random() < 0.5 else {})))
    homes, firms = [home() for _ in range(addresses)], [company_name() for _ in range(companies)]
    for i in range(filings):
        born = {"birth_date": "1961-04-07"} if chance.random() < dated else {}
        attrs = chance.choice(homes) | {"org": chance.choice(firms), "occupation": chance.choice(JOBS)}
        mentions.append(person(f"him-{i}", director, **attrs, **born))
    chance.shuffle(mentions)
    return mentions


def his_entities(assignment):
    """How many of the director's filings each has, the largest first."""
    sizes = collections.Counter(entity for mention, entity in assignment.items() if mention.startswith("him"))
    return sorted(sizes.values(), reverse=True)
