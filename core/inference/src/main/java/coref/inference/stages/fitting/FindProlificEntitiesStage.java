package coref.inference.stages.fitting;

import static coref.model.ProlificEntities.NO_KEY;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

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
import coref.inference.context.InferenceSettings;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.FeatureReader;
import coref.model.Model;
import coref.model.ProlificEntities;
import coref.model.Summary;
import coref.model.features.Features;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Counts the distinct values of each entity, by a sample of the values, to find the {@link
 * ProlificEntities}. It reads only the record, so a rebuild finds them before it builds a row. A
 * mention that has no entity yet counts for its identifier or name.
 *
 * <p>Reading the features of all mentions is dear. So a first run draws few of them, and samples
 * their values more densely in proportion. That overrates an entity whose values recur, and so
 * gives only suspects, which a second run counts from all their mentions.
 *
 * @param interval one distinct value in this many is sampled
 * @param generation which has the assignments
 * @param placeholders the model's common values, ascending
 * @param reader the model's {@link FeatureReader}, as bytes
 * @param suspects ascending, or null in the run that finds them
 */
public record FindProlificEntitiesStage(
    long interval, int generation, long[] placeholders, byte[] reader, long[] suspects)
    implements Stage {
  private static final Report<Long> FOUND = Report.ofLong("prolific_entries");

  /** An entity is prolific once so many of its values are sampled. */
  private static final int SAMPLED = 128;

  /** It is a suspect once so many are, which leaves ample room for chance. */
  private static final int SAMPLED_OF_SUSPECT = SAMPLED / 4;

  /** Of a drawn mention, no more values than this are sampled, on average. */
  private static final int VALUES_PER_DRAW = 4;

  /** A prolific entity loses a field of which so many are. */
  private static final int SAMPLED_OF_FIELD = 16;

  /** Its mentions with a key are listed if so many of their values are. */
  private static final int SAMPLED_UNDER_KEY = 3;

  /** One value, and the keys of a mention that has it. Of a main name, also its words. */
  private record Sample(long value, long field, long identifier, long name, String words) {
    static final Channel<Sample> CHANNEL =
        Channel.of(
            "sampled_values",
            (it, out) ->
                out.fixed64(it.value)
                    .fixed64(it.field)
                    .fixed64(it.identifier)
                    .fixed64(it.name)
                    .string(it.words),
            in -> new Sample(in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64(), in.string()));
  }

  /** Runs this stage and {@link CountSampledValuesStage}, unless rows have no limit. */
  public static Model addTo(
      Model model, Workers workers, InferenceSettings settings, int generation) {
    // Well below what calls for a refit, so that the refit surely lists the entity that did.
    long values = settings.prolificBytes() / 2 / Summary.BYTES_PER_VALUE;
    if (values > Integer.MAX_VALUE) {
      return model;
    }
    long[] placeholders = model.commonValues().values();
    ByteWriter reader = new ByteWriter();
    model.reader().writeTo(reader);
    long interval = values / SAMPLED;
    long[] suspects =
        new FindProlificEntitiesStage(interval, generation, placeholders, reader.toBytes(), null)
            .count(workers);
    if (suspects.length == 0) {
      return model;
    }
    return model.with(
        new ProlificEntities(
            new FindProlificEntitiesStage(
                    interval, generation, placeholders, reader.toBytes(), suspects)
                .count(workers)));
  }

  private long[] count(Workers workers) {
    workers.run(this);
    return workers.run(new CountSampledValuesStage(suspects == null)).reports(FOUND).stream()
        .mapToLong(Long::longValue)
        .sorted()
        .toArray();
  }

  @Override
  public Channels channels() {
    return new Channels().sends(Sample.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    LongSet sent = new LongOpenHashSet();
    FeatureReader reading = FeatureReader.read(new ByteReader(reader));
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, row) -> {
          long own =
              suspects == null ? Math.min(interval, 1 + row.length / VALUES_PER_DRAW) : interval;
          boolean drawn = Math.floorMod(Hashes.of(handle, interval), interval) < own;
          if (drawn && shard.get(InferenceTables.QUARANTINE, handle) == null) {
            Assignment assigned = lookup.assignment(handle);
            if (assigned == null || mayBeProlific(assigned.entity())) {
              sample(ShardLookup.mentionOf(row), own, reading, assigned, sent, exchange);
            }
          }
          return true;
        });
  }

  private boolean mayBeProlific(long entity) {
    return suspects == null || Arrays.binarySearch(suspects, entity) >= 0;
  }

  private void sample(
      Mention mention,
      long ownInterval,
      FeatureReader reading,
      Assignment assigned,
      LongSet sent,
      Exchange exchange) {
    Features features = reading.features(mention);
    boolean person = mention.type() == Mention.Type.PERSON;
    long given = ProlificEntities.identifierKey(features, person);
    long identifier = Arrays.binarySearch(placeholders, given) < 0 ? given : NO_KEY;
    long name = ProlificEntities.nameKey(features, person);
    boolean nameTells = !person || features.birthDate() != null;
    long entity =
        assigned != null
            ? assigned.entity()
            : identifier == NO_KEY && nameTells ? name : identifier;
    if (entity == NO_KEY || !mayBeProlific(entity)) {
      return;
    }
    ProlificEntities.forEachValue(
        features,
        (field, token) -> {
          long value = Hashes.of(entity, token);
          if (value % ownInterval == 0 && sent.add(value)) {
            String words =
                field == ProlificEntities.NAME ? String.join(" ", features.name().words()) : "";
            exchange.send(
                Sample.CHANNEL, entity, new Sample(value, field, identifier, name, words));
          }
        });
  }

  /** Reports the suspects, or else the entries for the prolific ones among them. */
  private record CountSampledValuesStage(boolean findsSuspects) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(Sample.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          Sample.CHANNEL,
          (entity, samples) -> {
            LongSet values = new LongOpenHashSet();
            samples.removeIf(sample -> !values.add(sample.value));
            if (samples.size() >= (findsSuspects ? SAMPLED_OF_SUSPECT : SAMPLED)) {
              List<Long> found = findsSuspects ? List.of(entity) : entriesFor(samples);
              found.forEach(entry -> counters.report(FOUND, entry));
            }
          });
    }

    /** A name is listed only where no identifier does, since it may be that of others too. */
    private static List<Long> entriesFor(List<Sample> samples) {
      Set<Long> fields = frequent(samples, Sample::field, SAMPLED_OF_FIELD);
      Set<Long> keys = frequent(samples, Sample::identifier, SAMPLED_UNDER_KEY);
      List<Long> entries = new ArrayList<>();
      if (fields.contains(ProlificEntities.NAME)) {
        List<List<String>> names =
            samples.stream()
                .filter(sample -> sample.field == ProlificEntities.NAME)
                .map(sample -> List.of(sample.words.split(" ", -1)))
                .toList();
        keys.forEach(key -> entries.addAll(ProlificEntities.stemsUnder(key, names)));
      }
      samples.removeIf(sample -> keys.contains(sample.identifier));
      keys.addAll(frequent(samples, Sample::name, SAMPLED_UNDER_KEY));
      entries.addAll(keys);
      for (long key : keys) {
        fields.forEach(field -> entries.add(ProlificEntities.fieldUnder(key, field)));
      }
      return entries;
    }

    private static Set<Long> frequent(List<Sample> samples, Function<Sample, Long> of, int least) {
      Map<Long, Long> counts = samples.stream().collect(groupingBy(of, counting()));
      counts.values().removeIf(count -> count < least);
      counts.remove(NO_KEY);
      return new TreeSet<>(counts.keySet());
    }
  }
}
