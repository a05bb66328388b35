# One fact in two forms

**The problem.** A registry has many sources. One gives a postcode, another a one-line address, a third a sentence. Our tokens were
apart by key, so two such mentions shared nothing but the name. None of our test sets showed it, since each comes from one
source. We saw it while reading pairs that [the search had missed](recall-in-a-vast-corpus.md#a-wider-search): two mentions with one
street, postcode, employer and month of birth gained 0.8 nats, because one had the employer under `org` and the other among its `associates`.

So we first made sets that show it. The `two_` variants of `bench/accuracy` rewrite half of a public set's mentions as another source would.
"Mixed" takes three in ten lines of a generated corpus from its `text` profile, and the rest from `ordinary`. "Vast" is 173,000 mentions, whole
clans of a corpus of 200 million, under its model. B-cubed F1, one run each; the trials are at `f65eb4a`, behind system properties.

| | before | **one space of tokens** | **and associates read as names** |
| --- | --- | --- | --- |
| two_addresses (febrl3) | .976 | .985 | .986 |
| two_historical | .868 | .886 | .887 |
| two_aminer: half as text | .802 | .846 | .837 |
| two_aminer_keys: half under other keys | .799 | .876 | .866 |
| mixed, a million | .942 | .954 | .955 |
| vast | .935 | .935 | .947 |
| ordinary, 200,000 | .961 | .962 | .962 |
| the four public sets | .974, .9992, .921, .885 | .974, .9998, .917, .889 | .974, .9998, .923, .886 |
| aminer_five_names | .906 | | **.847** |

**The design.** A token is the same under every key, but its weight is still that of its key: "Baker" is a common occupation and a rarer
street. Whether it is common has to be the same wherever it is met, so the fit also counts all fields together. A value that is not
listed there is listed under no key, so most tokens still cost one look-up. An associate counts by first and last name, or by a
company's first two words, which `org` now gives too.

**What it costs.** Five names of authors lose precision, .92 to .79: words of titles now meet words of venues and affiliations. That set has
[always been unsteady](the-model.md#how-it-came-about), and the whole of aminer does not suffer. Reading associates as names costs the two aminer variants .01.

**What lost.**

| | vast | aminer as text |
| --- | --- | --- |
| a company among associates by all of its words | .940 | |
| **by its first two, in place of the whole name** | .944 | |
| by its first two and the whole name (with middle names dropped; .947 without the whole) | .942 | |
| nicknames of associates, or both readings of a name of three words (against .947) | .948 | |
| two capitalized words in a text as one more token | .935 | .833, from .858 |

We had expected the last to be the largest gain, as it lets a name in prose meet an associate. It made every text set worse, probably since a
phrase is counted again after its words.

**Still stuck** then, and [mended since](long-texts.md): long noisy texts (.41). One pair in ten of one person earns 3 nats, and hardly any pair of namesakes does, so the signal is there. But
the first round of EM merges little, and the next takes that for a corpus of strangers. We would try fitting the weight of text to that contrast.
