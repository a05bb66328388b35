package coref.spark;

import coref.inference.dataflow.Counters;
import java.io.Serializable;

/**
 * What the driver hears of one stage on one shard.
 *
 * @param executor Spark's id of the executor that ran it
 * @param stageNanos the stage's own work
 * @param exchangeNanos the rest of the task: fetching its inputs and writing its shuffle file
 * @param piggyback a batch with the messages that go through the driver
 */
public record TaskReport(
    int shard,
    String executor,
    Counters counters,
    long stageNanos,
    long exchangeNanos,
    long bytesSent,
    long bytesWritten,
    byte[] piggyback)
    implements Serializable {}
