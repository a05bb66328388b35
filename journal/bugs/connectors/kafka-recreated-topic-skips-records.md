# A feed kept its position in a topic that was created again

**Found by** an independent test of the connectors.

**How it showed.** After a pause of a second, the feed committed 1,500 records of the new topic, and had sent 500.

**Cause.** The consumer and the group know a topic by its name alone.

**Fix.** The topic's id is compared before each commit. It also goes into the commit's metadata, so that the next run notices a commit that slipped between the two.

**Test.** `kafka-recreated-topic-skips-records`.

**Cost.** An admin connection, and one request for each window.
