package coref.inference.stages.admission;

import coref.inference.context.ModelStore;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Workers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ShardLookup;
import coref.model.CommonValues;
import coref.model.Model;
import coref.model.ValueOccurrence;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Finds the names and identifiers that far more entities have than the model believes, such as a
 * placeholder or an agent's number, before they cause false merges. {@link ReadMentionsStage} sends
 * a sample of their occurrences to each value's shard, where this stage adds them to those of
 * earlier epochs. It needs no shuffle of its own.
 *
 * <p>Amending the model costs a scan of all mentions, and in a very large corpus some value passes
 * any fixed count every day. So a value is reported only if it <i>surges</i>: most of its mentions
 * have come at more than {@link #BACKGROUND_RATE}, by a cumulative sum (CUSUM) test. The others
 * wait for the next refit, which summarizes all mentions anyway: see {@link #underrated}.
 *
 * @param before the size of the corpus before this epoch
 * @param mentions its size with this epoch
 * @param growth that size over the one that the model was made for, or 1 if that is more
 */
public record DetectCommonValuesStage(long before, long mentions, double growth) implements Stage {

  /** One mention in this many is sampled. A value is found at about 64 mentions. */
  private static final int SAMPLING_INTERVAL = 4;

  /**
   * A name is reported if its mentions exceed the expected number of entities with it by this
   * factor.
   */
  private static final int MIN_EXCESS_FACTOR = 64;

  /** A share of the arriving mentions. The names that a fit underrates are mostly far rarer. */
  private static final double BACKGROUND_RATE = 1e-5;

  /** By all shards together, at one time. The others are reported when they are next used. */
  private static final int MAX_REPORTED = 20_000;

  /** What one shard has read of a value. */
  private record PartialSketch(long expected, ValueSketch sketch) {
    static PartialSketch read(ByteReader in) {
      PartialSketch partial = new PartialSketch(in.varint(), new ValueSketch());
      partial.sketch.addAll(in.bytes());
      return partial;
    }
  }

  /**
   * A value's row.
   *
   * @param lowest the least that its {@link #surplus} has been, at most 0. It is kept only for a
   *     value that the model underrates, which spares the other rows a write in each epoch
   */
  private record History(ValueSketch sample, OptionalLong lowest) {
    static History fromRow(byte[] row) {
      ValueSketch sample = new ValueSketch();
      int end = row == null ? 0 : Math.min(row.length, ValueSketch.MAX_BYTES);
      if (row != null) {
        sample.addAll(Arrays.copyOf(row, end));
      }
      return new History(
          sample,
          row == null || row.length == end
              ? OptionalLong.empty()
              : OptionalLong.of(
                  -new ByteReader(Arrays.copyOfRange(row, end, row.length)).varint()));
    }

    byte[] toRow() {
      byte[] entries = sample.toBytes();
      return lowest.isEmpty()
          ? entries
          : new ByteWriter().raw(entries, 0, entries.length).varint(-lowest.getAsLong()).toBytes();
    }
  }

  /** Names the model whose beliefs are checked. Its address is null before the first fit. */
  public record ModelToCheck(ModelStore models, String address) implements Serializable {
    public OccurrenceSender sender() {
      return new OccurrenceSender(address == null ? null : models.load(address));
    }
  }

  /** Collects the uses in one shard's share of the source, so that each value is sent once. */
  public static final class OccurrenceSender {
    private final Model model;
    private final Long2ObjectMap<PartialSketch> byValue = new Long2ObjectLinkedOpenHashMap<>();

    private OccurrenceSender(Model model) {
      this.model = model;
    }

    /** The key is that of the mention's id. */
    public void offer(long key, Mention mention) {
      long hash = Hashes.of(key, SAMPLING_INTERVAL);
      if (hash % SAMPLING_INTERVAL == 0) {
        for (ValueOccurrence use : occurrencesOf(mention)) {
          byValue
              .computeIfAbsent(
                  use.value(),
                  absent -> new PartialSketch(use.expectedEntities(), new ValueSketch()))
              .sketch
              .add(hash, use.entityHint());
        }
      }
    }

    /** A body that the model cannot read must still be stored. It fails when it is summarized. */
    private List<ValueOccurrence> occurrencesOf(Mention mention) {
      try {
        return ValueOccurrence.of(mention, model);
      } catch (RuntimeException unreadable) {
        return List.of();
      }
    }

    public void send(Exchange exchange) {
      byValue.forEach(
          (value, partial) ->
              exchange
                  .send(MessageChannels.VALUE_SKETCHES, value)
                  .varint(partial.expected)
                  .bytes(partial.sketch.toBytes()));
    }
  }

  /** The model is null before the first fit. */
  public static DetectCommonValuesStage of(ModelRef model, long before, long mentions) {
    double growth = model == null ? 1 : Math.max(1, (double) mentions / model.madeFor());
    return new DetectCommonValuesStage(before, mentions, growth);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    List<long[]> common = new ArrayList<>();
    exchange.forEachKey(
        MessageChannels.VALUE_SKETCHES,
        PartialSketch::read,
        (value, sent) -> {
          byte[] stored = shard.get(InferenceTables.VALUE_SKETCHES, value);
          History past = History.fromRow(stored);
          ValueSketch sample = past.sample;
          long lowest = Math.min(past.lowest.orElse(0), surplus(sample, before));
          sent.forEach(partial -> sample.addAll(partial.sketch.toBytes()));
          long expected = sent.stream().mapToLong(PartialSketch::expected).max().orElseThrow();
          double uses = sample.estimatedMentions() * SAMPLING_INTERVAL;
          boolean underrated = sample.isShared() && uses >= MIN_EXCESS_FACTOR * expected * growth;
          if (underrated && surplus(sample, mentions) - lowest >= uses / 2) {
            common.add(new long[] {value, (long) Math.ceil(uses / growth)});
          }
          byte[] row =
              new History(sample, underrated ? OptionalLong.of(lowest) : OptionalLong.empty())
                  .toRow();
          if (!Arrays.equals(row, stored)) {
            shard.put(InferenceTables.VALUE_SKETCHES, value, row);
          }
        });
    report(common, shard, counters);
  }

  private static void report(List<long[]> common, Shard shard, Counters counters) {
    common.stream()
        .sorted(Comparator.comparingLong(found -> -found[1]))
        .limit(1 + MAX_REPORTED / shard.sharding().shards())
        .forEach(found -> counters.addPayload(new ByteWriter().longs(found).toBytes()));
  }

  /** A value's mentions, less those that the background rate gives in a corpus of this size. */
  private static long surplus(ValueSketch sample, long corpus) {
    return Math.round(sample.estimatedMentions() * SAMPLING_INTERVAL - BACKGROUND_RATE * corpus);
  }

  /**
   * The identifiers that a sample shows to be shared. A model that knows these from its fit never
   * has to be amended for a value that much of the corpus already holds.
   */
  public static CommonValues sharedIn(Stream<Mention> sample) {
    OccurrenceSender uses = new OccurrenceSender(null);
    sample.forEach(mention -> uses.offer(ShardLookup.keyOf(mention.id()), mention));
    Map<Long, Long> bearers = new HashMap<>();
    uses.byValue.forEach(
        (value, found) -> {
          if (found.sketch.isShared()) {
            bearers.put(value, (long) (found.sketch.estimatedMentions() * SAMPLING_INTERVAL));
          }
        });
    return CommonValues.NONE.with(bearers);
  }

  /** The commonest of the values that the model underrated when they were last used. */
  public static CommonValues underrated(Workers workers) {
    record ListUnderratedValuesStage() implements Stage {
      @Override
      public void run(Shard shard, Exchange exchange, Counters counters) {
        List<long[]> common = new ArrayList<>();
        shard.scan(
            InferenceTables.VALUE_SKETCHES,
            (value, row) -> {
              History history = History.fromRow(row);
              if (history.lowest.isPresent()) {
                common.add(
                    new long[] {
                      value, (long) (history.sample.estimatedMentions() * SAMPLING_INTERVAL)
                    });
              }
              return true;
            });
        report(common, shard, counters);
      }
    }
    return CommonValues.NONE.with(reported(workers.run(new ListUnderratedValuesStage())));
  }

  /** The values that the stage reported, each with a high estimate of how many entities have it. */
  public static Map<Long, Long> reported(Counters counters) {
    Map<Long, Long> bearers = new HashMap<>();
    for (byte[] note : counters.payloads()) {
      long[] found = new ByteReader(note).longs();
      bearers.put(found[0], found[1]);
    }
    return bearers;
  }
}
