# Searching by name without asking every shard

**The problem.** Analysts search by name 1,000 times a second, with typos and in any word order, and
narrow by attribute. The index has to follow merges, splits and revisions in every epoch, at a cost
that follows the changes. One name may belong to a million entities and one entity may have millions
of mentions. And on 1,000 nodes a query may touch a few shards, never all.

This is the first design. Its keys and profiles remain; its lists and its four steps gave way to
[a search in one step](search-in-one-step.md).

All figures: a 32-core Xeon VM at 2.3 GHz, shared with other work (load 40 to 90), so they are CPU
times and good to about a quarter. 8 shards, real segments, the planted truth as the assignment,
searches answered in one process with no network: `bench/directory/run 2000000` at `fc80200`.

## What we built

Three tables, kept by three stages after the search (`coref.query.index.QueryIndex`):

| table | key | holds |
| --- | --- | --- |
| profiles | the entity | its size, and counts of its mentions' spellings and attribute values (as hashes) |
| namesakes | the name's sorted words | its entities, largest first |
| lexicon | one word of a name, and three letters from an end of another | the name |

Everything is a count, so a mention that leaves is the same message as one that joins, with the
other sign, and nobody rereads an entity. A typo harms one end of one word, so one of a name's four
lexicon keys survives it. Profiles and namesakes are one structure, a counted B+ tree of short rows
(`Multiset`), which is one row for nearly every key.

## Against Lucene

The trial (commit `1f71bd1`, `bench/directory/LuceneTrial.java`) gave each shard a Lucene 9.12 index
with a document for each entity, and searched as we do: exact words first, and `FuzzyQuery` only if
the page has room. Both ran at the same time on 2 million mentions and three days.

| | Lucene | ours |
| --- | --- | --- |
| disk, bytes a mention | **37** | 120 |
| CPU for each mention of a day | 38, 108, 42 µs | **32, 29, 25 µs** |
| a search for a mention's name | 6,978 µs | **282 µs** |
| a search for a common name | 326 µs | **33 µs** |
| requests to shards | every shard, once or twice | 10, whatever the number of shards |

Lucene's figures flatter it: it was handed each entity's words and values for nothing. It cannot
change a document, only replace it, and the documents that a day replaced held 9 mentions for each
new one. With one entity of 5 million mentions that is 5 million in every epoch. Keeping the counts
that avoid rereading them is our profiles table, 62 of our 120 bytes. We did not tune the fuzzy
query (it builds its automata on each shard), since the fan-out decides the matter anyway.

## What we got wrong

- **Disk.** The aim was 60 bytes a mention, and the estimate before building was 75. It is 127 on
  the present generator (profiles 63, namesakes 11, lexicon 53), and was 100 on 5 million skewed
  mentions, since names repeat more. We had guessed 0.25 distinct names and 2.5 distinct values for each
  mention. Names are nearly twice as many, and mentions have about eight attributes. This is a miss.
- **Compressing the lexicon** (`Table.Kind.TEXT`) brought it from 53 to 27 bytes. But a search makes
  about ten short scans, each through every layer, and each then unpacks a block: 619 µs a search
  against 221, and 38 µs for each mention of a day against 30. Queries share their one core with the
  catch-up, so we kept it plain. It is one word to change if disk becomes the limit.
- **A search is not constant in the corpus.** It read 175 lexicon rows on average at 2 million
  mentions. It took 282 µs there and 542 µs on 5 million skewed ones
  (`bench/directory/run 5000000 SKEWED`), over a third of it in scoring names that could not match.
  Scoring without copying lists had given 355 → 256 µs; a test on the set of a word's letters before
  scoring then gave 282 → 221 (the generator changed in between). A scan ends after 2,048 rows.

## Narrowing a hot name

Asking a million profiles is too slow, and an index by name and value would cost more disk than all
the rest. So in a list that has outgrown one row, each entity carries two bytes for each of its
values, and the list's shard sifts those. The first few dozen entities of a name never get them,
which is why no list has to be filled in when it turns hot. With the hot name on 500,000 mentions, its
first page takes 66 µs, and a value that nobody has, the worst case, 18 ms in 65 requests. The price:
an entity cannot know whether its name is hot, so it sends its digest whenever that changes, and
this stage sends 400 bytes for each mention of a day.

## A giant's profile

At first each changed mention sent a message to its entity's home, so a merge of two giants could have sent millions to one heap. A
shard now sends an entity's first eight singly and adds up the rest, so the mail follows the distinct values: under 2 KB for 100,000 mentions with 50 cities (`ReportTest`).

## Recall

Of 20,000 searches for a mention's name, none missed its entity while the page had room. With one
letter replaced, 0.9% did. Those that we read had lost an initial, a whole Chinese syllable, or a
letter of "Co" or "Mr". Reading them also showed that ICU makes three words of 邓晓兰, where
pinyin has two.

## Set aside on paper

- An index of words with spelling correction (SymSpell): each correction lies on another shard.
- Keys from the first or last letters of both words: half the rows, but too coarse for a billion names.
- A fourth stage, so that only new names reach the lexicon: it saves about as much CPU as an exchange costs.
