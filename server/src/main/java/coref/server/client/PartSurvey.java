package coref.server.client;

import coref.model.SourceClassifier;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.codec.Hashes;
import coref.model.features.ParsedName;
import coref.model.fitting.WordCounts.WordCounter;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.server.client.LineSorter.Line;
import coref.server.gateway.base.BaseEndpoints;
import coref.store.base.NameOrder;
import coref.store.base.StagedSurvey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a client learns of its part of a base, in bounded memory. While the files are read it draws
 * a sample, and counts words and names. If that shows several sources or a hot name, it needs to
 * see the lines once more.
 */
final class PartSurvey {
  /** Names share a counter if their keys end in the same bits. */
  private static final int NAME_COUNTERS = 1 << 22;

  /** A name with more mentions in the whole base would overload one shard in one epoch. */
  private static final int HOT_MENTIONS = 20_000;

  /** A part may have this many of one name although no other part has any. */
  private static final int MIN_HOT_IN_PART = 64;

  private final int part;
  private final int parts;
  private final TrainingSample sample = new TrainingSample(1);
  private final WordCounter words = new WordCounter();
  private final int[] names = new int[NAME_COUNTERS];
  private TrainingSampleBySource bySource;
  private long hotCount;

  PartSurvey(int part, int parts) {
    this.part = part;
    this.parts = parts;
  }

  /** Returns the keys of their names. Several threads may call it. */
  long[] count(List<Mention> mentions) {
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
    synchronized (this) {
      for (int i = 0; i < keys.length; i++) {
        int counter = (int) (keys[i] % NAME_COUNTERS);
        names[counter] += names[counter] < Integer.MAX_VALUE ? 1 : 0;
        if (parsed[i] != null) {
          words.offer(mentions.get(i), parsed[i]);
          sample.offer(mentions.get(i), parsed[i]);
        }
      }
    }
    return keys;
  }

  /** Ends the counting. Returns whether all lines have to be {@linkplain #revisit revisited}. */
  boolean endCounting() {
    SourceClassifier sources = sample.sources();
    bySource = sources.count() == 1 ? null : new TrainingSampleBySource(sources, 1);
    hotCount = Math.max(HOT_MENTIONS / parts, MIN_HOT_IN_PART) + sample.offered() / NAME_COUNTERS;
    return bySource != null || Arrays.stream(names).anyMatch(count -> count > hotCount);
  }

  /**
   * Offers the line to the sample of its source, and returns it with its final position. A hot name
   * is spread over the whole load.
   */
  Line revisit(Line line) {
    if (bySource != null && line.nameKey() != NameOrder.UNREADABLE) {
      Mention mention = MentionJson.parse(line.bytes(), 0, line.bytes().length);
      bySource.samples().get(bySource.sources().of(mention)).offer(mention);
    }
    return names[(int) (line.nameKey() % NAME_COUNTERS)] > hotCount
        ? line.at(Hashes.of(line.bytes()) >>> 1)
        : line;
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

  private static List<Long> upload(byte[] bytes, CorefClient client)
      throws IOException, InterruptedException {
    List<Long> blobs = new ArrayList<>();
    for (int from = 0; from < bytes.length; from += BaseEndpoints.MAX_CHUNK_BYTES) {
      int to = Math.min(from + BaseEndpoints.MAX_CHUNK_BYTES, bytes.length);
      byte[] chunk = Arrays.copyOfRange(bytes, from, to);
      blobs.add(CorefClient.confirm(client.post("/v1/base/chunks", chunk), "blob").asLong());
    }
    return blobs;
  }
}
