package coref.client;

import coref.client.LineSorter.Line;
import coref.dataflow.codec.Hashes;
import coref.model.SourceClassifier;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.comparison.IdfKeys;
import coref.model.features.ParsedName;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.sampling.WordCounts.WordCounter;
import coref.store.base.NameOrder;
import coref.store.base.StagedSurvey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a client learns of its part of a base, in bounded memory. While the files are read it draws
 * a sample, and counts words and names. If that shows several sources, it needs to see the lines
 * once more.
 */
final class PartSurvey {
  /** Names share a counter if their keys end in the same bits. */
  private static final int NAME_COUNTERS = 1 << 22;

  /** A name with more mentions in the whole base would overload one shard in one epoch. */
  private static final int HOT_MENTIONS = 20_000;

  /** A part may have this many of one name although no other part has any. */
  private static final int MIN_HOT_IN_PART = 100;

  /**
   * Persons' names that sound alike share only a blocking key. That costs its shard this many times
   * less for a mention than the list of one name does.
   */
  private static final int SOUND_FACTOR = 8;

  /** Of all parts together, though each has at least one. */
  private static final int PARALLEL_UPLOADS = 8;

  private final int part;
  private final int parts;
  private final TrainingSample sample;
  private final WordCounter words = new WordCounter();
  private final int[] names = new int[NAME_COUNTERS];
  private TrainingSampleBySource bySource;
  private long counted;

  PartSurvey(int part, int parts) {
    this.part = part;
    this.parts = parts;
    this.sample = TrainingSample.ofOnePartAmong(parts);
  }

  /**
   * For each of some mentions, the key of its name and its position in the load. They are equal,
   * except that a name's further mentions are spread over the whole load once it has turned hot.
   */
  record Places(long[] nameKeys, long[] positions) {}

  /** Several threads may call it. */
  Places count(List<Mention> mentions) {
    long[] keys = new long[mentions.size()];
    ParsedName[] parsed = new ParsedName[keys.length];
    for (int i = 0; i < keys.length; i++) {
      try {
        ParsedName name = ParsedName.of(mentions.get(i));
        keys[i] = NameOrder.keyOf(mentions.get(i).type(), name);
        parsed[i] = name;
      } catch (RuntimeException unreadable) {
        keys[i] = NameOrder.UNREADABLE;
      }
    }
    long[] positions = keys.clone();
    synchronized (this) {
      counted += keys.length;
      for (int i = 0; i < keys.length; i++) {
        if (parsed[i] != null) {
          if (countName(mentions.get(i).type(), parsed[i], keys[i])) {
            positions[i] = spread(mentions.get(i), keys[i]);
          }
          words.offer(mentions.get(i), parsed[i]);
          sample.offer(mentions.get(i), parsed[i]);
        }
      }
    }
    return new Places(keys, positions);
  }

  /**
   * Returns whether the name has turned hot. Companies that only begin with the same word burden no
   * one shard, however many they are.
   */
  private boolean countName(Mention.Type type, ParsedName name, long nameKey) {
    boolean person = type == Mention.Type.PERSON;
    long hot = Math.max(HOT_MENTIONS / parts, MIN_HOT_IN_PART);
    long ofName = increment(IdfKeys.wholeName(name.words(), person));
    long ofSound = person ? increment(nameKey) : 0;
    return ofName > hot || ofSound > SOUND_FACTOR * hot;
  }

  /** Returns the key's count, less what the other keys add to a counter on average. */
  private long increment(long key) {
    int counter = Math.floorMod(key, NAME_COUNTERS);
    names[counter] += names[counter] < Integer.MAX_VALUE ? 1 : 0;
    return names[counter] - 2 * counted / NAME_COUNTERS;
  }

  /** Shards are ranges of the id's hash, and an epoch's mentions must not all fall on a few. */
  private static long spread(Mention mention, long nameKey) {
    return Hashes.of(Hashes.of(mention.id()), nameKey) >>> 1;
  }

  /** How many mentions the part has. */
  synchronized long mentions() {
    return counted;
  }

  /** Ends the counting. Returns whether all lines have to be {@linkplain #revisit revisited}. */
  boolean endCounting() {
    SourceClassifier sources = sample.sources();
    bySource = sources.count() == 1 ? null : new TrainingSampleBySource(sources, 1);
    return bySource != null;
  }

  /** Offers the line to the sample of its source. */
  void revisit(Line line) {
    if (line.nameKey() != NameOrder.UNREADABLE) {
      Mention mention = MentionJson.parse(line.bytes(), 0, line.bytes().length);
      bySource.samples().get(bySource.sources().of(mention)).offer(mention);
    }
  }

  /** Fails with a 409 if the service is no longer empty. */
  void upload(CorefClient client) throws IOException, InterruptedException {
    List<List<Long>> sources = new ArrayList<>();
    for (TrainingSample own : bySource == null ? List.<TrainingSample>of() : bySource.samples()) {
      sources.add(upload(own.toBytesAsPart(parts), client));
    }
    StagedSurvey survey =
        new StagedSurvey(
            /* ticket= */ 0,
            part,
            parts,
            upload(sample.toBytesAsPart(parts), client),
            sources,
            upload(words.toBytes(), client));
    CorefClient.confirm(client.post("/v1/base/surveys", survey.toJson()), "status", "stored");
  }

  private List<Long> upload(byte[] bytes, CorefClient client)
      throws IOException, InterruptedException {
    int size = ApiConstants.MAX_BASE_CHUNK_BYTES;
    Long[] blobs = new Long[(bytes.length + size - 1) / size];
    try (ParallelTasks uploads = new ParallelTasks(Math.max(1, PARALLEL_UPLOADS / parts))) {
      for (int i = 0; i < blobs.length; i++) {
        int index = i;
        byte[] chunk = Arrays.copyOfRange(bytes, i * size, Math.min((i + 1) * size, bytes.length));
        uploads.start(
            () ->
                blobs[index] =
                    CorefClient.confirm(client.post("/v1/base/chunks", chunk), "blob").asLong());
      }
      uploads.awaitAll();
    }
    return List.of(blobs);
  }
}
