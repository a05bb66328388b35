# What sources, relations, links and watchlists cost a day

## The question

Together they were to cost a day at most 2% more CPU. Timing cannot show 2%: [three runs of one commit](cost-of-0.4.0.md) differ by more. So we counted work, and took profiles.

**Links and watchlists cost a day nothing. Sources, with a relation on one mention in ten, cost about 1 to 2%. A relation on every mention costs about 7% or more,** and so misses the aim. These are inferences from counts and from small profiles on one machine, and no times of a cluster.

## Counts

The program behind `WorkCountsTest` loads 100,000 mentions, and counts the second day of 3,000. We changed only its input. Ids and filings got a prefix of nine characters, which ends in `_` for no source and in `:` for one. A relation has a share, a start and an id, and names the mention before it.

Other ids give other handles, and so another course of the search: without any feature, the day had 26 to 41 stages. So each row is the mean of four prefixes, except the last, which has one and is compared with that one.

| for each mention | bytes allocated | bytes sent | rows read | bytes written |
| --- | --- | --- | --- | --- |
| **the day,** without sources or relations | 136,474 | 1,171 | 51.2 | 1,170 |
| its range over the four prefixes | ±3% | ±1% | ±1.4% | ±2% |
| with a source | −1.4% | 0.0% | −1.1% | −1.9% |
| and a relation on one in ten | −1.0% | +1.0% | −0.7% | −5.4% |
| and one on each | +7.3% | +12.0% | +4.1% | −11.7% |
| **the load,** without either | 78,935 | 790 | 30.0 | 416 |
| its range | ±0.1% | 0.0% | 0.0% | 0.0% |
| with a source | +0.6% | +1.7% | −0.1% | +1.0% |
| and a relation on one in ten | +2.0% | +3.3% | +0.6% | +2.4% |
| and one on each | +14% | +18% | +7% | +14% |

The day's falls are no gains. They are noise, and its written bytes probably follow which segments it happens to merge. The load is steady, so take its increases for each mention as the day's: a source and one relation in ten add 1,580 allocated bytes and 26 sent ones. That is 1.2% and 2.2% of a day's.

## Profiles

`bench/feature-costs` samples five days of `coref serve`, from the first byte to the settled snapshot. With a source, it also stores a watchlist of all entities of 50,000 mentions. The machine had a load of about 100, so the CPU times say little.

| | base | samples | sources | relations | withdrawals | links and watchlists | CPU seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| neither | 300,000 | 661 | 1 | 0 | 0 | 0 | 33.5 |
| a source | 300,000 | 625 | 0 | 0 | 0 | 0 | 32.6 |
| a source | 600,000 | 1,281 | 7 | 1 | 0 | 0 | 45.5 |
| and a relation on one in ten | 600,000 | 1,492 | 3 | 11 | 0 | 0 | 45.9 |

In the last row the features' own code has 0.9% of the samples, or 0.5 to 1.6% with 95% confidence. That leaves out what shared code does for them: the further term, the postings and the longer bodies, which the counts include.

## What this does not show

- Each new mention is looked up once in the table of withdrawals. Every variant pays that, and a profile does not tell it from the look-ups beside it. It is one of about 51 rows read.
- Queries for links, and reports of watchlists, take CPU from a day that runs beside them, as any query does.
- On small machines a sent byte is dearer than here, so there the cost is nearer to that of the bytes sent.
