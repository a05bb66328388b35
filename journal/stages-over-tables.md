# Pure stages over sharded tables, and an entity's home

An epoch now has about 20 stages, and [cheaper ones](one-exchange.md). The design is as below.

**The problem.** One algorithm has to run on threads and on Spark, which reruns and duplicates
tasks. A day may cost only what it touches, so state is read at random from disk. And an entity must
have exactly one owner in a round, yet be found by its id for years.

## What we chose

Every piece of state is a row in a table from a 63-bit key to bytes. A stage is a function of one
shard's rows and messages. That is the whole interface (`coref.inference.dataflow`): the store needs one
file format, and knows nothing of entities.

**An entity's home is the shard of its id, for life.** It leaves only as a visitor, for one round,
and its owner mails the outcome back. So a posting in the key index is just an id, which cannot go
stale by a move, and no table says where entities are. Ids are minted beside the key where the entity
formed, so the entities of one name tend to share a home.

**The unit of sampling is the super-entity, not the shard.** A worker samples each name group or
super-entity alone, with a seed made from its key. The heap then holds one group at a time, and the
number of shards hardly matters: it changes only which names count as hot.

## Options that we weighed on paper only

- *Entities that move for good,* as in the paper. The index would hold addresses, and every move
  would rewrite all of an entity's postings.
- *Sampling new mentions with the old entities of their name at once,* as the starting design says.
  That needs a second, local index of every key, since a hot name's keys cannot live at its home. We
  let new entities find old ones through the ordinary round. It costs a day one round, and there is
  one path to test.
- *Summaries in the postings,* so that the index scores edges itself: three exchanges a round instead
  of five, for several times the index's bytes. The index was a fifth of a snapshot already.

## What it costs

An epoch is about 25 stages. On one-core machines a stage with nothing to do took 70 to 280 ms in
the first runs, so small epochs are all overhead. That, and not the search, limits freshness.
