# Explanations and reconciliation from the search's own summaries

*Since then, a summary of over 8 MiB is [no longer read](reading-huge-entities.md), and scores [allow for lookalikes](reconciling-strangers.md).*

**The problem.** An explanation has to add up exactly, for a mention of a giant too, so it cannot come
from a sample of the entity's mentions. Storing one for each mention would cost disk, and go stale
whenever the entity gained another.

**What we built.** The gateway reads the entity's summary, takes the mention out, and compares the
terms. Its alternatives come from the search's key index, and are scored in the same way. Nothing is
stored, and the shard servers need no model.

The figures are from `bench/analysts URL CORPUS explain reconcile` at `98070eb`, just before long
summaries were kept: a million generated mentions in `coref serve`, on a busy 32-core Xeon VM at 2.3 GHz.
An explanation took 4 to 7 ms at the median, and no longer in a giant of 296,000 mentions.

That flattered us: the generator's giant has few distinct values, and a summary grows with those. Four
questions at once could each have unpacked ten long ones. So a summary of over 128 KB is now fetched
by itself, once an epoch, and kept while it fits in 16 MB. For a giant of 400,000 mentions with two new
associates each, `curl` measured 285 ms for the first explanation, and 16 to 23 ms for the next five.
The first still costs the summary's size; only [paging summaries](sealed-sub-entities.md) would end that.

## Reconciliation

The plain way is to pass the name to the search, and the properties as its filters. But a filter drops
the right person for one stale address, and every namesake gets a score of 100. So a query is scored as
a new mention would be, and its score is the model's chance among the candidates and "someone new".

For 2,000 mentions of the next day, 1,515 of them of an entity that the service had, at 2 to 3 ms each:

| | the right entity first | a `match` (99%) | of those, wrong | at 99.9% | of those, wrong |
| --- | --- | --- | --- | --- | --- |
| the name alone | 1,221 | 557 | 19 | 32 | 4 |
| with its attributes | 1,470 | 1,396 | 32 | 1,322 | 27 |

The model is too sure of itself: 2 to 3% of the matches are wrong, not under 1%. We expected a higher
bar to mend that, and it does not, so the bar stays at 99% and the documentation gives the rate.

**The token.** OpenRefine [cannot send a header](https://github.com/OpenRefine/OpenRefine/issues/2015)
to a reconciliation service. An open endpoint would give away the register, so this one path takes the
token in its URL. URLs are saved in projects and logs, so only the read token is good there.

It is tested with the `reconciler` client from PyPI (`acceptance/test_reconcile.py`). Once, by hand, we
also validated the manifest and 500 results against the parts of the 0.2 schemas that we use.
`acceptance/test_openrefine.py` runs the client of OpenRefine 3.9.5 itself, without its pages.
