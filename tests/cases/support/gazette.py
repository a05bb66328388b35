"""A gazette's notices on people, many of one name, each with one of twenty standard paragraphs."""

import collections

from harness import chance, person, word

PEOPLE, NAMESAKES = 8_000, 1_200
GIVEN = ["Wei"] * 15 + [word(3) for _ in range(300)]
FAMILY = ["Wang"] * 250 + [word(4) for _ in range(5_000)]
TOWNS = [(word(4), chance.randint(100, 999)) for _ in range(400)]
STREETS = [word(4) for _ in range(5_000)]


def notices(number, paragraphs):
    name = "Wei Wang" if number < NAMESAKES else f"{chance.choice(GIVEN)} {chance.choice(FAMILY)}"
    town, area = chance.choice(TOWNS)
    address = f"{chance.randint(1, 200)} {chance.choice(STREETS)} Road"
    home = {"address": address, "city": town, "postcode": f"{area}{chance.randint(10, 99)}"}
    contacts = {"phone": f"0113 {chance.randint(10**6, 10**7 - 1)}", "email": f"{word(5).lower()}@mail.example"}
    for n in range(chance.choice([1, 1, 2, 2, 3, 5])):
        given = {key: value for key, value in contacts.items() if chance.random() < 0.8}
        yield person(f"{number}-{n}", name, **home, **given) | {"context": chance.choice(paragraphs)}


def gazette(paragraph_words):
    """Each id begins with its person's number and a hyphen."""
    paragraphs = [" ".join(word(4).lower() for _ in range(paragraph_words)) for _ in range(20)]
    mentions = [notice for number in range(PEOPLE) for notice in notices(number, paragraphs)]
    chance.shuffle(mentions)
    return mentions


def most_people(assignment):
    """How many people the worst entity has."""
    pairs = {(entity, mention.partition("-")[0]) for mention, entity in assignment.items()}
    return max(collections.Counter(entity for entity, _ in pairs).values())
