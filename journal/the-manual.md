# A short manual

**The problem.** `docs/` had grown to 383 KB in 37 pages, since each fix had added a sentence and each feature a page. An operator had to read three pages about one failure, and an analyst five about one task. Many sentences had been shortened until only their author could follow them, such as "A removal and a revocation yield to no ticket". Some were stale: the limits called the review queue and continuous backups "planned" after both had been built.

**The options.** Shortening the sentences further would have made the real fault worse. Generating the reference from `--help` and the OpenAPI file would have added a build step, only to repeat what both already show. We chose to drop topics, and to write the rest anew:

| what | where it is now |
| --- | --- |
| options, parameters and the fields of answers | only in `--help` and the OpenAPI file. The pages keep the rules that those cannot state |
| past and secondary measurements | in the entries on [the model](the-model.md), [the rivals](strong-rivals.md), [confidence](confidence.md), [backups](backups.md), [feeds](feeds.md) and [earlier runs](earlier-runs-of-the-main-job.md) |
| constants and special cases that no user can act on | only in the code, and in the entry of their design |
| sixteen small pages | merged by reader: analysts, those who load data, operators, and those who want to know how the cluster works |

That left about 200 KB in 25 pages.

**How it was checked.** Each row of [the promises](../tests/checker/PROMISES.md) was looked up in the new pages. The first draft had dropped about a dozen of them, or a part of one, such as that erased bytes are gone by the deadline without any request. They seemed too obvious to state. The commands that need no other system were run. A test now follows every link, in the checkout and in the archive, and checks that each page which a message names exists.
