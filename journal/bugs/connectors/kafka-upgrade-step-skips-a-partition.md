# The upgrade step for Kafka could skip a partition

- **Found by** an independent test of the connectors, with Kafka's own tool and a feed of 0.2.0.
- **Showed:** a partition was added while the feed was stopped. After the step, the feed exited with 0, and 40 of 50 records were held.
- **Cause:** the step's command lacked a scope, which the tool demands. With `--topic`, `--to-current` moves a partition without an offset to its end.
- **Fix:** the step names `--all-topics`, which leaves such a partition alone, and warns of `--topic`. The feed then exits with 1 and asks for `--from-oldest`, as that test saw.
- **Test:** none, since only the text changed. The feed cannot tell such an offset from one that the operator meant to set.
- **Cost:** none.
