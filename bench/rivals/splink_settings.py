"""What Splink compares and blocks on, for people and for companies.

Fields that come together (the parts of a date; address, employer and associates) share one
comparison. Fellegi-Sunter takes comparisons to be independent, and would merge whole households.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Setup:
    comparisons: list
    blocks: list  # Each is a tuple of columns that a pair must share to be scored.
    training_blocks: list  # EM learns the other comparisons from the pairs that share these.
    sure_matches: list  # For the prior: few false pairs, and most true ones.


def exact(column, frequencies=True):
    level = {"sql_condition": f'"{column}_l" = "{column}_r"'}
    return level | {"tf_adjustment_column": column} if frequencies else level


def compare(name, columns, *levels, otherwise=None):
    """A comparison that says nothing unless some column is on both sides."""
    missing = " AND ".join(f"({c}_l IS NULL OR {c}_r IS NULL)" for c in columns)
    levels = [{"sql_condition": level} if isinstance(level, str) else level for level in levels]
    return {
        "output_column_name": name,
        "comparison_levels": [
            {"sql_condition": missing, "is_null_level": True},
            *levels,
            rarely("ELSE", otherwise) if otherwise else {"sql_condition": "ELSE"},
        ],
    }


def plain(column, frequencies=True):
    return compare(column, [column], exact(column, frequencies))


def typo(column):
    # Jaro's similarity is many times faster, and spares most pairs the edit distance.
    pair = f"{column}_l, {column}_r"
    return f"(jaro_similarity({pair}) > 0.8 AND damerau_levenshtein({pair}) <= 1)"


def rarely(condition, m):
    """A level set by hand: EM's sample has all the typos, and none of the relatives."""
    return {"sql_condition": condition, "m_probability": m, "fix_m_probability": True}


def surroundings(*columns):
    """One comparison for all that a household or an office shares."""
    lists = ["linked", "rare_words"]
    agree = [f"{c}_l = {c}_r" for c in columns] + [f"list_has_any({c}_l, {c}_r)" for c in lists]
    count = " + ".join(f"coalesce({condition}, false)::int" for condition in agree)
    return compare(
        "surroundings",
        [*columns, *lists, "postcode", "city"],
        f"{count} >= 2",
        *map(exact, columns),
        *agree[len(columns) :],
        exact("postcode"),
        exact("city"),
    )


PEOPLE = Setup(
    comparisons=[
        compare(
            "given",
            ["given"],
            "(len(given_l) = 1 OR len(given_r) = 1) AND given_l[1] = given_r[1]",
            exact("given"),
            "list_has_any(formal_names_l, formal_names_r) OR given_sound_l = given_sound_r",
            f"{typo('given')} OR starts_with(given_l, given_r) OR starts_with(given_r, given_l)",
            otherwise=1e-3,
        ),
        compare(
            "family",
            ["family"],
            exact("family"),
            f"{typo('family')} OR former_l = family_r OR former_r = family_l",
            exact("family_sound"),
            "jaro_winkler_similarity(family_l, family_r) >= 0.88",
        ),
        plain("middle", frequencies=False),
        compare(
            "birth",
            ["birth_year"],
            exact("birth_date", frequencies=False),
            "birth_month_l = birth_month_r AND (birth_date_l IS NULL OR birth_date_r IS NULL)",
            "birth_year_l = birth_year_r AND (birth_month_l IS NULL OR birth_month_r IS NULL)",
            typo("birth_date"),
            otherwise=1e-3,
        ),
        compare(
            "identifier",
            ["identifier"],
            exact("identifier", False),
            typo("identifier"),
            otherwise=1e-5,
        ),
        surroundings("house", "phone", "org"),
        plain("email"),
        plain("occupation"),
        plain("birth_place"),
        plain("gender", frequencies=False),
    ],
    blocks=[
        ("identifier",),
        ("email",),
        ("phone",),
        ("name",),
        ("house", "initial"),
        ("postcode", "family_sound"),
        ("org", "initial"),
        ("birth_month", "family_sound"),
        ("birth_date", "initial"),
        ("family_sound", "initial", "city"),
    ],
    training_blocks=[("identifier",), ("given", "family", "birth_date")],
    sure_matches=[("identifier",), ("name", "house"), ("name", "birth_month")],
)

COMPANIES = Setup(
    comparisons=[
        compare(
            "name",
            ["name"],
            exact("name"),
            f"{typo('name')} OR former_l = name_r OR former_r = name_l",
            rarely("brand_l = brand_r", 1e-4),
            otherwise=1e-3,
        ),
        compare(
            "identifier",
            ["identifier"],
            exact("identifier", False),
            f"{typo('identifier')} AND identifier_l[:-2] != identifier_r[:-2]",
        ),
        plain("incorporated", frequencies=False),
        surroundings("house", "phone", "email"),
    ],
    blocks=[
        ("identifier",),
        ("email",),
        ("phone",),
        ("name",),
        ("name", "city"),
        ("house",),
        ("brand", "postcode"),
        ("brand", "city"),
    ],
    training_blocks=[("identifier",), ("name", "house")],
    sure_matches=[("identifier",), ("name", "house")],
)
