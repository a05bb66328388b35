# The batch job on the user's Spark

## The problem

`coref resolve` held the corpus in one heap, 1.2 GiB for each million mentions. Beyond that the only way was to run a coref cluster.
Users of Splink and Zingg have a Spark already, and expect to hand it a job and a path. A trial had shown that the stages run on
stock Spark with the same answer, at 2.5 times the CPU for a million mentions. It read only NDJSON, and needed
`userClassPathFirst` on Spark 3.5.

## Choices

Only the options in bold were built. The others were rejected by argument.

| question | options | why |
| --- | --- | --- |
| Who reads tables | Spark SQL's readers; **ours, on Hadoop's file systems** | The answer has to be byte for byte that of one process, so there can be only one reading of a date, a float or a ragged row. Spark SQL would also add Catalyst to every node |
| A table that cannot be split | one task reads it into its mail; every task reads it and keeps its share; **stream it once into NDJSON** | The first holds a whole file in one heap, and the second parses it once for each shard. The price is a temporary copy, and one task for each file |
| Where a shard's rows are | a map in the executor; **each stage's writes, cached, in Spark's lineage** | A map dies with its executor, and Spark would not know. The writes are the service's own format, so the batch job has no store of its own |
| Whose driver | always ours; **the user's `spark-submit` if there is one** | Measured: a master of 3.5.10 cannot even decode the first message of a 4.3.0 driver |
| Libraries that Spark also ships | `userClassPathFirst`; **relocate them** | The first is experimental, and the user's to set. Spark 3.5 has Parquet 1.13 and Spark 4.3 has 1.17; a different ICU could change the answer |
| Committing | Hadoop's output committers; **each attempt writes its own file, and the driver renames those that were returned** | A few lines serve a single file, a folder, the report and the model alike |

The report's `suspects` read any shard from one heap. They are now four light stages, the same in one process, and look only at the 8,192 largest entities.

## What it costs

At `f936e48`, by [bench/spark-batch](../bench/spark-batch/README.md). One VM of 8 cores for the driver and the master, and 31 of 2 cores and 8 GiB, with Spark 4.3.0 from pip
and HDFS. Their network is a tunnel on the same cores. CPU on Spark is all busy time of all machines, HDFS and the tunnel included. One run each.

| | mentions | shards | wall, s | CPU, s | CPU for a mention | B-cubed P, R | pairwise P, R |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one process, on the VM of 8 cores | 4 million | 62 | 46 | 260 | 65 µs | | |
| the same | 12 million | 60 | 123 | 750 | 63 µs | .968, .931 | .973, .972 |
| Spark, two executors killed | 4 million | 62 | 84 | | | the same bytes as one process | |
| **Spark** | **100 million** | 496 | **404** | 15,422 | **154 µs** | .970, .916 | .967, .964 |

So Spark costs 2.5 times the CPU of one process, or 283 µs of wall time times cores against 82. One process would need 120 GiB for this corpus, so we have no
byte-for-byte comparison at that size; `evaluate` found each of the 100 million exactly once. The worst false merge there has 14,235 mentions of three true entities.
A worker used 5 to 10 GB of disk at the peak, and the driver 190 s of CPU.

| seconds | |
| --- | --- |
| 14 | start and end of the application |
| 57 | reading 31 GB, and admitting |
| 21 | the sample and the fit, most of it on the driver alone |
| 177 | features, sampling by name, and the first round |
| 129 | all later rounds, and a second epoch for what twelve rounds left |
| 6 | writing |

The last 80 s of those rounds are small stages that each cost about a second of scheduling, for 496 tasks. Fewer rounds are the next gain.

## What went wrong

- With too little memory, the job went on for over ten minutes. Each death of an executor lost its shuffle files, which counts as a failed fetch and not as a failed task, so
  Spark recomputed everything and tried again, up to the 20 attempts that a lost executor needs. The engine now gives up when a second executor has run out.
- A master of another version first gave "Cannot call methods on a stopped SparkContext": the context's constructor returns normally after the master has been given up.
- The rule against Spark's private classes could not be left to the compiler, since `private[spark]` is public in byte code. `SparkApiRuleTest` asks Scala's reflection for each
  class and member that we use. It knows nothing of conventions, such as the form of a location string.
