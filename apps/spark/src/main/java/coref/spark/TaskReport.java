package coref.spark;

import coref.dataflow.Counters;
import java.io.Serializable;

/**
 * What the driver hears of one stage on one shard.
 *
 * @param piggyback a batch with the messages that go through the driver
 */
public record TaskReport(
    int shard, Counters counters, long bytesSent, long bytesWritten, byte[] piggyback)
    implements Serializable {}
