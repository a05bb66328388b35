"""Respells names from their English romanization as papers in other languages write them, by rule.

Each rule is a pattern and its replacement. All are applied in one pass, and the first that fits wins.
"""

import re

VOWEL = "[aeiou]"
BETWEEN_VOWELS = f"(?<={VOWEL})s(?={VOWEL})"
GLIDE = f"y(?={VOWEL})|(?<={VOWEL})y"

RUSSIAN = {
    "German": f"shch:schtsch dzh:dsch zh:sch sh:sch kh:ch ch:tsch ts:z ks(?!h):x iy$:i ey$:ej ay$:ai {GLIDE}:j v:w z:s"
    f" {BETWEEN_VOWELS}:ss",
    "French": f"shch:chtch dzh:dj zh:j sh:ch kh:kh ch:tch ks(?!h):x iy$:i (?<=[ae])y$:ï (?<={VOWEL})y:ï y(?={VOWEL}):i"
    f" u:ou g(?=[ei]):gu in$:ine"
    f" {BETWEEN_VOWELS}:ss",
    "Polish": f"shch:szcz zh:ż sh:sz kh:ch ch:cz ts:c {GLIDE}:j v:w l(?=[aou]):ł (?<=[bdgkmnprstv])e:ie x:ks",
    "Swedish": f"shch:sjtj zh:zj sh:sj kh:ch ch:tj {GLIDE}:j x:ks",
    "Spanish": f"dzh:y kh:j iy$:i (?<=[ae])y$:i (?<=[^aeiou])y(?={VOWEL}):i g(?=[ei]):gu ov$:ov",
    "Turkish": "shch:şç dzh:c zh:j sh:ş kh:h ch:ç iy$:i (?<=[^aeiou])y(?![aeiou]):ı x:ks",
    "Dutch": f"shch:sjtsj zh:zj sh:sj kh:ch ch:tsj iy$:i {GLIDE}:j u:oe",
}

ARABIC = {
    "German": f"sh:sch kh:ch j:dsch q:k ou:u ee:i y(?={VOWEL}):j ay:ai z:s {BETWEEN_VOWELS}:ss",
    "French": f"^al$:el sh:ch j:dj q:k ^w:ou aw:aou ay:eï ou:ou u:ou (?<=[^aeiou])a(?=[dm]$):e in$:ine"
    f" {BETWEEN_VOWELS}:ss",
    "Polish": f"sh:sz kh:ch j:dż q:k ou:u ee:i {GLIDE}:j th:s dh:z",
    "Swedish": f"sh:sh kh:kh q:k ou:u ee:i {GLIDE}:j w:v",
    "Spanish": "kh:j j:y q:k ou:u ee:i ss:s mm:m ll:l ah$:a",
    "Turkish": "^al$:el sh:ş kh:h gh:g j:c q:k w:v th:s dh:z ou:u ee:i ay:ey"
    " (?<=[^aeiouq])a(?=[^aeiou]+[aiu]):e d$:t b$:p",
    "Dutch": f"sh:sj kh:ch j:dzj q:k ou:oe u:oe ee:ie {GLIDE}:j",
}

# Of these, the rules of the search know only Hungarian and Romanian.
HELD_OUT = {
    "Czech": f"shch:šč zh:ž sh:š kh:ch ch:č ts:c ks(?!h):x {GLIDE}:j",
    "Finnish": f"shch:štš zh:ž sh:š kh:h ch:tš iy$:i (?<=[ae])y$:i {GLIDE}:j",
    "Hungarian": f"shch:scs zh:zs sh:s kh:h ch:cs ts:c s:sz {GLIDE}:j d(?=[ei]):gy t(?=[ei]):ty n(?=[ei]):ny",
    "Italian": f"shch:šč zh:ž sh:š kh:ch ch:č ts:c {GLIDE}:j g(?=[ei]):gh",
    "Portuguese": f"shch:chtch zh:j sh:x ch:tch iy$:i y:i g(?=[ei]):gu {BETWEEN_VOWELS}:ss",
    "Romanian": "shch:șci zh:j sh:ș kh:h ch(?=[ei]):c ch:ci ts:ț ks(?!h):x iy$:i y:i g(?=[ei]):gh k(?![ei]):c",
}


def respelled(name: str, rules: str) -> str:
    patterns, replacements = zip(*(rule.rsplit(":", 1) for rule in rules.split()), strict=True)
    either = re.compile("|".join(f"({pattern})" for pattern in patterns))

    def word(found: re.Match[str]) -> str:
        return either.sub(lambda it: replacements[(it.lastindex or 1) - 1], found[0].lower()).title()

    return re.sub(r"[A-Za-z]+", word, name)
