# One reading of names for the model and for search

## The problem

Names from public bug reports were planted in a generated register at `66293c16`. The model merged 8 of 8 layouts of a series ("X LLC, Series 12" and "13"),
and 4 of 4 pairs of Chinese names that only sound alike. It split 6 of 12 ways to write a legal form. Qualifications in a third of the names took B-cubed F1 from .971 to .946,
and "NULL" for a middle name to .959. Search missed 14 of 14 standard spellings. It had a tokenizer, a transliterator and word lists of its own, so a fix on one side did nothing for the other.

All of those now hold, on two seeds, and the model's also beside 300,000 mentions.

## Transliteration

The model asked ICU about one character at a time, which can be remembered but is wrong where letters depend on their neighbours: Devanagari keeps every inherent "a", and キョ is "kiyo".
Search asked about whole words, at a tenth of a millisecond each. That is too slow for contexts of 400 words. Neither could replace the other.

Now ICU is asked about pairs of characters of one script. The answer is kept as "replace this ending by these letters". The pairs are bounded, so nothing is evicted.
Search's tests of marks and scripts pass on it unchanged, but for one about spaces between Chinese characters.

## Chinese characters

Pinyin has to stay, or 王伟 would not meet Wei Wang. A further single-valued field for the characters would have needed weights of its own, and could not say which word differs.
So each word carries a code of its characters, in three bytes that only such words have. Two words with different codes never pair. Neither alternative was built.
The cost is that a typo by a homophone is a conflict, which takes an identifier or a birth date to overcome. No open set has enough such names to measure that.

## What follows a legal form

It used to be dropped as a town. Now it is kept if it ends in a short number or a letter, has a word of funds, follows an umbrella's name, or is too long for a town. The first version was wrong in ways that only real sets showed:

| first version | seen on | B-cubed F1 before, with it, and mended |
| --- | --- | --- |
| `SCI` as a legal form at the end made "Dept. of Comput. Sci., X" one name | aminer_affiliations | .719, .647, .723 |
| any comma parted letters ("N,V."); a house's number or a country's letter made a series | patstat_companies | .918, .914, .917 |

One loss stays: patstat_names goes from .859 to .844, at a precision of 1.000, since two spellings of one large company fall on the other side of the threshold.
Only 8 of its 1,191 names are read differently. With one to twelve mentions left out, in five ways, the old code gives .839 to .859 and the new .832 to .859. So the set cannot tell them apart.

Numbers in words come from ICU's spell-out rules for 13 languages, kept as a list. They only forbid pairings and omissions, because words such as "once" and "otto" are no numbers in other languages.

## Search by sound

A query for Mohammed Al-Khatib shares no word with "mhmd al khtyb", so no anchor finds it. Each name gets one more entry, under the consonants of the whole name without spaces.
They are rotated to where they sort first, which makes the order of given and family name irrelevant without knowing where words end. Umlauts need no entry: the query also asks the anchors of its other spelling.

`bench/directory/run 500000`, old and new side by side on a busy machine, one run for each column, so times are good to about 20%. The old code's times are those of two runs.

| | before | every candidate compared by sound | only those under the sound's anchor (chosen) |
| --- | --- | --- | --- |
| bytes a mention, as the index lies | 115.6 | 125.6 | 125.6 |
| the very name | 33, 36 µs | 30 µs | 26 µs |
| with similar names | 1,019, 931 µs; 11.2 requests | 1,473 µs; 14.4 | 1,171 µs; 14.2 |
| with a typo | 701, 588 µs; 9.0 requests | 870 µs; 10.6 | 709 µs; 10.5 |
| a typo's entity missed though the page had room | 1.32% | 0.20% | 0.24% |
| the hottest name with a value that nobody has | 981, 640 µs | 1,803 µs | 1,205 µs |

The number of steps between nodes is unchanged, and a search for similar names asks one shard more: its test now allows nine. The last row reads the lists of the further names that now match. Indexing a mention took 65 µs before, and 78 to 81 µs after, in the first load.
