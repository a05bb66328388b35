package coref.store.log;

import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import coref.model.features.ParsedName;
import coref.model.mentions.Mention;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Sorts mentions by a hash of their names, and divides them into {@value #PARTITIONS} entries of
 * the log. An entry's number gives its partition, so a pass of an epoch can read all mentions of
 * some names and few others. That is only an optimization: any entry may hold any mentions.
 *
 * <p>Gateways no longer write such entries. A log that an earlier version left may hold them.
 */
public final class NamePartitioner {
  public static final int PARTITIONS = 16;

  /** Smaller entries would cost the log more than they save. */
  private static final int MIN_BYTES = 64 << 10;

  private record EncodedMention(long hash, byte[] bytes) {}

  private final List<EncodedMention> mentions = new ArrayList<>();
  private long bytes;

  /** Any {@value #PARTITIONS} consecutive entries are one of each partition. */
  public static int partitionOf(long stream, long entry) {
    // Many short streams must not all fill the first partitions.
    return Math.floorMod(Hashes.of(stream, PARTITIONS) + entry, PARTITIONS);
  }

  public void add(Mention mention) {
    ByteWriter out = new ByteWriter(512);
    mention.writeTo(out);
    mentions.add(new EncodedMention(hashOfName(mention), out.toBytes()));
    bytes += out.size();
  }

  /** Of the mentions that were added and not yet taken. */
  public long bytes() {
    return bytes;
  }

  /** Takes the mentions out: one batch for each partition, in order, or one if they are few. */
  public List<LogEntry> take() {
    mentions.sort(Comparator.comparingLong(EncodedMention::hash));
    int partitions = mentions.size() < PARTITIONS || bytes < MIN_BYTES ? 1 : PARTITIONS;
    List<LogEntry> batches = new ArrayList<>();
    int from = 0;
    for (int partition = 1; partition <= partitions; partition++) {
      int to = partition == partitions ? mentions.size() : startOf(partition);
      ByteWriter out = new ByteWriter();
      mentions
          .subList(from, to)
          .forEach(mention -> out.raw(mention.bytes, 0, mention.bytes.length));
      batches.add(new LogEntry(to - from, out.toBytes()));
      from = to;
    }
    mentions.clear();
    bytes = 0;
    return batches;
  }

  /**
   * Where its range of hashes begins, so that all requests divide the names alike. But a boundary
   * stays near that of equal partitions, or a very common name would make one pass too large.
   */
  private int startOf(int partition) {
    int equal = mentions.size() * partition / PARTITIONS;
    int tolerance = mentions.size() / PARTITIONS / 4;
    int start = equal - tolerance;
    long firstHash = Long.MAX_VALUE / PARTITIONS * partition;
    while (start < equal + tolerance && mentions.get(start).hash < firstHash) {
      start++;
    }
    return start;
  }

  /** Alike for the usual ways to write one name, whatever the model. Never negative. */
  private static long hashOfName(Mention mention) {
    try {
      List<String> words = ParsedName.of(mention).words();
      long hash = Hashes.of(0, WordNormalizer.phoneticCode(words.get(0)));
      if (mention.type() == Mention.Type.PERSON) {
        // A sum, since either name may come first. A company's later words come and go.
        hash += Hashes.of(0, WordNormalizer.phoneticCode(words.get(words.size() - 1)));
      }
      return hash >>> 1;
    } catch (RuntimeException unreadable) {
      return 0; // It must still be stored. The epoch will quarantine it.
    }
  }
}
