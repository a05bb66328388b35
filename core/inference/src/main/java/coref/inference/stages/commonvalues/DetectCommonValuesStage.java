package coref.inference.stages.commonvalues;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.context.ModelStore;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ShardLookup;
import coref.model.CommonValues;
import coref.model.FeatureReader;
import coref.model.Model;
import coref.model.ValueOccurrence;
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
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds the names, identifiers and contacts that far more entities have than the model believes,
 * such as a placeholder or an agent's number, before they cause false merges. {@link
 * coref.inference.stages.admission.ReadMentionsStage} sends a sample of their occurrences to each
 * value's shard, where this stage adds them to those of earlier epochs. It needs no shuffle of its
 * own.
 *
 * <p>Amending the model has each shard read its {@link coref.inference.blocking.ValueHolders}, and
 * in a very large corpus some value passes any fixed count every day. So a value is reported only
 * if it <i>surges</i>: most of its mentions have come at more than {@link #BACKGROUND_RATE}, by a
 * cumulative sum (CUSUM) test. Other identifiers are reported together, {@linkplain
 * #BATCHES_PER_DOUBLING now and then}. Other names wait for the next refit, which summarizes all
 * mentions anyway: see {@link #underrated}. So does a contact that {@linkplain #growsInStep grows
 * in step} with the corpus, unless it doubles first.
 *
 * @param modelToCheck null if this pass does not amend the model
 * @param before the size of the corpus before this epoch
 * @param mentions its size with this epoch
 * @param growth that size over the one that the model was made for, or 1 if that is more
 */
public record DetectCommonValuesStage(
    ModelToCheck modelToCheck, long before, long mentions, double growth) implements Stage {
  /** A value, and how many entities have it. */
  public static final Report<long[]> COMMON = Report.ofLongs("common_values");

  /** One mention in this many is sampled. An identifier is found at about 32 mentions. */
  private static final int SAMPLING_INTERVAL = 4;

  /**
   * A name is reported if its mentions exceed the expected number of entities with it by this
   * factor.
   */
  private static final int MIN_EXCESS_FACTOR = 64;

  /** A share of the arriving mentions. The names that a fit underrates are mostly far rarer. */
  private static final double BACKGROUND_RATE = 1e-5;

  /** A contact grows in step if an epoch adds at most this share to its mentions. */
  private static final double MAX_GROWTH_IN_STEP = 0.25;

  /** That may also be at most so many times the corpus's growth. A sample's count is noisy. */
  private static final int MAX_PACE_IN_STEP = 8;

  /** By all shards together, at one time. The others are reported when they are next used. */
  private static final int MAX_REPORTED = 20_000;

  /** One batch for each 2% that the corpus grows, so that amendments cost a share of the ingest. */
  private static final int BATCHES_PER_DOUBLING = 32;

  /** What one shard has read of a value. */
  public record PartialSketch(long expected, boolean isContact, ValueSketch sketch) {
    public static final Channel<PartialSketch> CHANNEL =
        Channel.of(
            "value_sketches",
            (it, out) ->
                out.varint(2 * it.expected + (it.isContact ? 1 : 0)).bytes(it.sketch.toBytes()),
            PartialSketch::read);

    boolean isIdentifier() {
      return expected == 0;
    }

    private static PartialSketch read(ByteReader in) {
      long head = in.varint();
      PartialSketch partial = new PartialSketch(head / 2, head % 2 == 1, new ValueSketch());
      partial.sketch.addAll(in.bytes());
      return partial;
    }
  }

  /**
   * A value's row.
   *
   * @param lowest the least that its {@link #surplus} has been, counted from 0, or from when a
   *     contact was first seen to grow in step. It is kept only for a value that the model
   *     underrates, which spares the other rows a write in each epoch
   * @param identifier known only beside {@code lowest}, after which a further byte says so, or that
   *     a contact's {@code lowest} is positive
   */
  private record History(ValueSketch sample, OptionalLong lowest, boolean identifier) {
    private static final int IDENTIFIER = 1;
    private static final int POSITIVE = 2;

    static History fromRow(byte[] row) {
      ValueSketch sample = new ValueSketch();
      int end = row == null ? 0 : ValueSketch.lengthIn(row);
      if (row != null) {
        sample.addAll(Arrays.copyOf(row, end));
      }
      if (row == null || row.length == end) {
        return new History(sample, OptionalLong.empty(), false);
      }
      ByteReader in = new ByteReader(Arrays.copyOfRange(row, end, row.length));
      long size = in.varint();
      int kind = in.hasMore() ? in.count() : 0;
      return new History(
          sample, OptionalLong.of(kind == POSITIVE ? size : -size), kind == IDENTIFIER);
    }

    byte[] toRow() {
      byte[] entries = sample.toBytes();
      if (lowest.isEmpty()) {
        return entries;
      }
      ByteWriter out =
          new ByteWriter().raw(entries, 0, entries.length).varint(Math.abs(lowest.getAsLong()));
      int kind = identifier ? IDENTIFIER : lowest.getAsLong() > 0 ? POSITIVE : 0;
      return (kind == 0 ? out : out.varint(kind)).toBytes();
    }
  }

  /** Names the model whose beliefs are checked. Its address is null before the first fit. */
  public record ModelToCheck(ModelStore models, String address) implements Serializable {
    public OccurrenceSender sender() {
      Model model = address == null ? null : models.load(address);
      return new OccurrenceSender(mention -> ValueOccurrence.all(mention, model));
    }
  }

  /** Collects the uses in one shard's share of the source, so that each value is sent once. */
  public static final class OccurrenceSender {
    private final Function<Mention, List<ValueOccurrence>> occurrences;
    private final Long2ObjectMap<PartialSketch> byValue = new Long2ObjectLinkedOpenHashMap<>();

    OccurrenceSender(Function<Mention, List<ValueOccurrence>> occurrences) {
      this.occurrences = occurrences;
    }

    /** The key is that of the mention's id. */
    public void offer(long key, Mention mention) {
      long hash = Hashes.of(key, SAMPLING_INTERVAL);
      if (hash % SAMPLING_INTERVAL == 0) {
        for (ValueOccurrence use : occurrencesOf(mention)) {
          byValue
              .computeIfAbsent(
                  use.value(),
                  absent ->
                      new PartialSketch(use.expectedEntities(), use.isContact(), new ValueSketch()))
              .sketch
              .add(hash, use.entityHint());
        }
      }
    }

    /** A body that the model cannot read must still be stored. It fails when it is summarized. */
    private List<ValueOccurrence> occurrencesOf(Mention mention) {
      try {
        return occurrences.apply(mention);
      } catch (RuntimeException unreadable) {
        return List.of();
      }
    }

    public void send(Exchange exchange) {
      byValue.forEach((value, partial) -> exchange.send(PartialSketch.CHANNEL, value, partial));
    }
  }

  /** The model is null before the first fit. */
  public static DetectCommonValuesStage of(
      ModelToCheck modelToCheck, ModelRef model, long before, long mentions) {
    double growth = model == null ? 1 : Math.max(1, (double) mentions / model.madeFor());
    return new DetectCommonValuesStage(modelToCheck, before, mentions, growth);
  }

  @Override
  public Channels channels() {
    return new Channels().reads(PartialSketch.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    List<long[]> common = new ArrayList<>();
    exchange.forEachKey(
        PartialSketch.CHANNEL,
        (value, sent) -> {
          byte[] stored = shard.get(InferenceTables.VALUE_SKETCHES, value);
          History past = History.fromRow(stored);
          ValueSketch sample = past.sample;
          double earlierUses = uses(sample);
          long earlierSurplus = surplus(sample, before);
          long lowest = Math.min(past.lowest.orElse(0), earlierSurplus);
          sent.forEach(partial -> sample.addAll(partial.sketch.toBytes()));
          long expected = sent.stream().mapToLong(PartialSketch::expected).max().orElseThrow();
          double uses = uses(sample);
          // Namesakes among a contact's bearers look like one, and listing it wrongly costs little.
          boolean shared = sent.get(0).isContact ? sample.mayBeShared() : sample.isShared();
          boolean underrated = shared && uses >= MIN_EXCESS_FACTOR * expected * growth;
          if (!sent.get(0).isContact || !growsInStep(earlierUses, uses)) {
            lowest = Math.min(0, lowest);
          } else if (lowest == 0) {
            lowest = earlierSurplus;
          }
          if (underrated && surges(sample, lowest)) {
            common.add(new long[] {value, (long) Math.ceil(uses / growth)});
          }
          byte[] row =
              new History(
                      sample,
                      underrated ? OptionalLong.of(lowest) : OptionalLong.empty(),
                      expected == 0)
                  .toRow();
          if (!Arrays.equals(row, stored)) {
            shard.put(InferenceTables.VALUE_SKETCHES, value, row);
          }
          if (underrated
              && expected == 0
              && shard.get(InferenceTables.SHARED_IDENTIFIERS, value) == null) {
            shard.put(InferenceTables.SHARED_IDENTIFIERS, value, new byte[0]);
          }
        });
    if (modelToCheck != null && modelToCheck.address != null && batch(before) != batch(mentions)) {
      CommonValues listed = modelToCheck.models.load(modelToCheck.address).commonValues();
      common.addAll(unlistedIdentifiers(shard, listed));
    }
    report(common, shard, counters);
  }

  /**
   * Also reports the values that earlier passes have found. Those of an epoch that has kept failing
   * do not amend the model, since that might be what fails.
   */
  public Stage andAllThatHaveSurged() {
    record ReportSurgedValuesStage(DetectCommonValuesStage pass) implements Stage {
      @Override
      public void run(Shard shard, Exchange exchange, Counters counters) {
        ModelToCheck model = pass.modelToCheck;
        CommonValues listed = model.models.load(model.address).commonValues();
        List<long[]> common =
            underrated(
                shard,
                (value, past) ->
                    listed.count(value) == 0 && pass.surges(past.sample, past.lowest.orElse(0)));
        common.forEach(found -> found[1] = (long) Math.ceil(found[1] / pass.growth));
        report(common, shard, counters);
      }
    }
    return modelToCheck == null || modelToCheck.address == null
        ? this
        : then(new ReportSurgedValuesStage(this));
  }

  /**
   * Some dozens of contacts in each few million mentions pass the bar so on every day, and listing
   * them would have as many old mentions weighed again as a twentieth of the day has new ones.
   */
  private boolean growsInStep(double earlierUses, double uses) {
    return before > 0
        && uses - earlierUses
            <= earlierUses
                * Math.min(
                    MAX_GROWTH_IN_STEP, MAX_PACE_IN_STEP * (double) (mentions - before) / before);
  }

  private boolean surges(ValueSketch sample, long lowest) {
    return surplus(sample, mentions) - lowest >= uses(sample) / 2;
  }

  private static long batch(long corpus) {
    return (long) (BATCHES_PER_DOUBLING * StrictMath.log1p((double) corpus) / StrictMath.log(2));
  }

  /** About how many mentions have the value. */
  static double uses(ValueSketch sample) {
    return sample.estimatedMentions() * SAMPLING_INTERVAL;
  }

  /** Those of the shard's underrated values that are wanted, each with its mentions. */
  private static List<long[]> underrated(Shard shard, BiPredicate<Long, History> wanted) {
    List<long[]> common = new ArrayList<>();
    shard.scan(
        InferenceTables.VALUE_SKETCHES,
        (value, row) -> {
          History history = row.length > ValueSketch.lengthIn(row) ? History.fromRow(row) : null;
          if (history != null && wanted.test(value, history)) {
            common.add(new long[] {value, (long) uses(history.sample)});
          }
          return true;
        });
    return common;
  }

  /** The shard's underrated identifiers that are not listed yet, each with its mentions. */
  private static List<long[]> unlistedIdentifiers(Shard shard, CommonValues listed) {
    List<long[]> common = new ArrayList<>();
    shard.scan(
        InferenceTables.SHARED_IDENTIFIERS,
        (value, row) -> {
          if (listed.count(value) == 0) {
            History history = History.fromRow(shard.get(InferenceTables.VALUE_SKETCHES, value));
            if (history.identifier) {
              common.add(new long[] {value, (long) uses(history.sample)});
            }
          }
          return true;
        });
    return common;
  }

  private static void report(List<long[]> common, Shard shard, Counters counters) {
    common.stream()
        .sorted(Comparator.comparingLong(found -> -found[1]))
        .limit(1 + MAX_REPORTED / shard.sharding().shards())
        .forEach(found -> counters.report(COMMON, found));
  }

  /** A value's mentions, less those that the background rate gives in a corpus of this size. */
  private static long surplus(ValueSketch sample, long corpus) {
    return Math.round(uses(sample) - BACKGROUND_RATE * corpus);
  }

  /**
   * The identifiers that a sample shows to be shared. A model that knows these from its fit never
   * has to be amended for a value that much of the corpus already holds.
   */
  public static CommonValues sharedIn(Stream<Mention> sample, FeatureReader reader) {
    OccurrenceSender uses =
        new OccurrenceSender(mention -> ValueOccurrence.ofIdentifier(mention, reader));
    sample.forEach(mention -> uses.offer(ShardLookup.keyOf(mention.id()), mention));
    Map<Long, Long> bearers = new HashMap<>();
    uses.byValue.forEach(
        (value, found) -> {
          if (found.sketch.isShared()) {
            bearers.put(value, (long) uses(found.sketch));
          }
        });
    return CommonValues.NONE.with(bearers);
  }

  /** The commonest of the values that the model underrated when they were last used. */
  public static CommonValues underrated(Workers workers) {
    record ListUnderratedValuesStage() implements Stage {
      @Override
      public void run(Shard shard, Exchange exchange, Counters counters) {
        report(underrated(shard, (value, history) -> true), shard, counters);
      }
    }
    return CommonValues.NONE.with(reported(workers.run(new ListUnderratedValuesStage())));
  }

  /** The values that the stage reported, each with a high estimate of how many entities have it. */
  public static Map<Long, Long> reported(Counters counters) {
    Map<Long, Long> bearers = new HashMap<>();
    for (long[] found : counters.reports(COMMON)) {
      bearers.put(found[0], found[1]);
    }
    return bearers;
  }
}
