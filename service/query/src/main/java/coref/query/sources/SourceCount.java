package coref.query.sources;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.IndexTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;

/**
 * How many mentions a source has: its row of {@link IndexTables#SOURCES}. As a message, how many it
 * has gained. Sources are not registered and may be any number, so the rows are spread by name.
 */
public record SourceCount(String name, long mentions) {
  public static final Channel<SourceCount> DELTAS =
      Channel.of("source_deltas", SourceCount::writeTo, SourceCount::readFrom);

  public static long keyOf(String name) {
    return Sharding.key(Hashes.of(name));
  }

  public void writeTo(ByteWriter out) {
    out.string(name).signed(mentions);
  }

  public static SourceCount readFrom(ByteReader in) {
    return new SourceCount(in.string(), in.signed());
  }

  public static void receive(Shard shard, Exchange exchange) {
    exchange.forEachKey(
        DELTAS,
        (key, deltas) -> {
          byte[] row = shard.get(IndexTables.SOURCES, key);
          long mentions = row == null ? 0 : readFrom(new ByteReader(row)).mentions;
          mentions += deltas.stream().mapToLong(SourceCount::mentions).sum();
          if (mentions > 0) {
            ByteWriter out = new ByteWriter();
            new SourceCount(deltas.get(0).name, mentions).writeTo(out);
            shard.put(IndexTables.SOURCES, key, out.toBytes());
          } else {
            shard.delete(IndexTables.SOURCES, key);
          }
        });
  }

  /** Adds up the mentions that come and go in one task. */
  public static final class Sender {
    private static final int MAX_COMBINED = 1 << 12;

    private final ShardLookup lookup;
    private final Exchange exchange;
    private final Object2LongLinkedOpenHashMap<String> gains = new Object2LongLinkedOpenHashMap<>();

    public Sender(ShardLookup lookup, Exchange exchange) {
      this.lookup = lookup;
      this.exchange = exchange;
    }

    /** The mention may be the placeholder of a quarantined one, which counts too. */
    public void add(long handle, Mention mention, int gain) {
      String source = Mention.feedOf(mention.isPlaceholder() ? lookup.idAt(handle) : mention.id());
      if (!source.isEmpty()) {
        gains.addTo(source, gain);
        if (gains.size() == MAX_COMBINED) {
          flush();
        }
      }
    }

    public void flush() {
      gains.forEach(
          (name, gain) -> exchange.send(DELTAS, keyOf(name), new SourceCount(name, gain)));
      gains.clear();
    }
  }
}
