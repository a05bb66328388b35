# Large entities never merged, and stopped growing

**How it showed.** With a heap of 1 GiB, `large-entities-merge` left a renamed bank in two entities, and `large-entity-grows` made three of one bank's 72,000 filings.

**Cause.** A row lists every distinct value, so it has a limit. And one task indexes all values of an entity that moves, so a published entity of over a sixty-fourth of a task's memory never moved.

**Fix.**
- *Merging in steps.* Such an entity now offers its summary to its two best candidates. If a merge gains, the smaller marks up to 16,384 of its mentions, and the next epoch transfers as many as a task can take. That repeats until the rest can move at once.
  Mentions that an analyst has decided on go last.
- *Rows that stop growing.* A row that passes half of its limit brings on a refit. Each fit counts the distinct values under each identifier and company's name (`FindProlificEntitiesStage`), and the mentions of those with too many are summarized without
  their lists, texts and unsteady fields (`ProlificEntities`). The score stays a function of the mentions and the model, so `verify` and erasures work as before. A summary counts what it left out, since the query index still has that.

We decided against amending the model in use, as for common values: that resolves all of the entity's mentions again in one epoch, while a refit takes slices and keeps every id.

What that left open is [the next entry](person-stops-growing.md).

**Test.** `EntityLimitTest`. Its test that such entities do not merge now asserts that they do.

**Cost.** Each fit of a service reads all mentions' features once more. A prolific entity costs a refit, and its lists and texts are no evidence for or against it, nor for other companies of the very same name.
A merge takes an epoch for each 6 MB of text on a node of 4 GiB; those snapshots are unsettled, and the feed of changes shows each step. The model has one more list, in format 29.
