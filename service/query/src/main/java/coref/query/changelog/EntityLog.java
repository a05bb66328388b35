package coref.query.changelog;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.KeyRange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.BucketLog;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Where to look in the {@link MentionLog} for the mentions that joined or left an entity, or were
 * revised in it. It lies at the entity's home. An entry has only prefixes of the two keys, so a
 * reader has to check what it finds.
 *
 * <pre>
 * row   = entry*
 * entry = (the entity's 18 bits below its bucket) * 2^30 + the handle's first 30 bits (6 bytes)
 * </pre>
 */
public final class EntityLog {
  /** A pass logs at most so many mentions of one entity. */
  public static final int MAX_MENTIONS = 1000;

  static final BucketLog ROWS = new BucketLog(IndexTables.ENTITY_LOG);

  private static final int ENTRY_BYTES = 6;
  private static final int PREFIX_BITS = 30;
  private static final int HANDLE_SHIFT = 63 - PREFIX_BITS;
  private static final int ENTITY_SHIFT = 29;

  /** In place of a handle's prefix: some mentions were left out. */
  private static final int MORE = (1 << PREFIX_BITS) - 1;

  /** The prefix of the handle of a mention that has joined or left the entity. */
  static final Channel<Integer> PREFIXES =
      Channel.of("logged_mentions", (prefix, out) -> out.fixed32(prefix), ByteReader::fixed32);

  private EntityLog() {}

  /**
   * The prefixes of the handles of the mentions that joined or left an entity, or were revised in
   * it.
   *
   * @param truncated whether there are others
   */
  public record Prefixes(IntList values, boolean truncated) {}

  /** Those of the epochs after {@code from}, up to {@code to}. */
  public static Prefixes read(RowReader rows, long entity, long from, long to) {
    IntSet found = new IntLinkedOpenHashSet();
    ROWS.scan(
        rows,
        new KeyRange(entity, entity),
        from + 1,
        to,
        (key, row) -> {
          for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
            long entry = in.fixed24() | (long) in.fixed24() << 24;
            int prefix = (int) (entry & MORE);
            if (entry == entry(entity, prefix)) {
              found.add(prefix);
            }
          }
          return found.size() <= MAX_MENTIONS;
        });
    boolean truncated = found.remove(MORE) || found.size() > MAX_MENTIONS;
    return new Prefixes(IntList.of(found.intStream().limit(MAX_MENTIONS).toArray()), truncated);
  }

  /** The handles that begin with the prefix. */
  public static KeyRange handlesOf(int prefix) {
    long first = (long) prefix << HANDLE_SHIFT;
    return new KeyRange(first, first + ((1L << HANDLE_SHIFT) - 1));
  }

  private static long entry(long entity, int prefix) {
    return (entity & BucketLog.WITHIN_BUCKET) >>> ENTITY_SHIFT << PREFIX_BITS | prefix;
  }

  /** Tells entities of their mentions. A huge entity hears of only a few from each shard. */
  static final class Sender {
    private final Exchange exchange;
    private final Long2IntOpenHashMap sent = new Long2IntOpenHashMap();
    private final int maxSent;

    Sender(Exchange exchange, Sharding sharding) {
      this.exchange = exchange;
      // It is far more than a shard's random share of all that the entity's home keeps.
      this.maxSent = 16 + 2 * MAX_MENTIONS / sharding.shards();
    }

    void send(long entity, long handle) {
      if (entity == EntityIds.NONE) {
        return;
      }
      int earlier = sent.addTo(entity, 1);
      if (earlier <= maxSent) {
        int prefix = earlier == maxSent ? MORE : (int) (handle >>> HANDLE_SHIFT);
        exchange.begin(PREFIXES, entity).fixed32(prefix);
      }
    }
  }

  /** Stores what the {@link Sender} of the stage before has sent. */
  public record LogEntitiesStage(long epoch, boolean onlyPass) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(PREFIXES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      BucketLog.Appender log = new BucketLog.Appender(ROWS, shard, epoch, onlyPass);
      exchange.forEachKey(
          PREFIXES,
          (entity, prefixes) -> {
            for (int i = 0; i < prefixes.size() && i <= MAX_MENTIONS; i++) {
              int prefix = i == MAX_MENTIONS ? MORE : prefixes.get(i);
              log.entryFor(entity).fixed(entry(entity, prefix), ENTRY_BYTES);
            }
          });
      log.flush();
    }
  }
}
