package coref.tools.evaluation;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.GroundTruth;
import coref.tools.corpus.LabeledMention;
import coref.tools.corpus.SyntheticCorpus;
import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Scores an assignment of a generated corpus on many machines, none of which sees all of it.
 *
 * <p>Precision is a sum over predicted entities, and recall one over true entities. So each machine
 * {@link #split}s its lines twice, into shares of either. Each share then gets a {@link #score},
 * and those are {@link #add}ed. The scores are exact, and there are none unless every mention of
 * the corpus is assigned exactly once. All days together count as "the day".
 */
public record DistributedEvaluation(SyntheticCorpus corpus) {
  private static final String BY_TRUTH = "by-truth";
  private static final String BY_PREDICTION = "by-prediction";
  private static final int LINE_BYTES = 3 * Long.BYTES + 1;

  /** Of the mentions of one crowd. */
  private static final int MAX_KEPT = 5_000;

  /**
   * What one share adds to the scores.
   *
   * @param crowdMentions the numbers of the largest crowd's mentions, if it has too many entities
   */
  public record PartitionSums(
      CorpusPart share,
      SliceSums.PrecisionAndRecallSums sums,
      FalseMerge worstMerge,
      FalseMerge largestCrowd,
      List<Long> crowdMentions) {}

  /** Deals the lines of one machine's files into the folders out/share-N. */
  public void split(List<Path> assignments, CorpusPart slice, Path out) throws IOException {
    try (PartitionWriter byTruth = new PartitionWriter(out, slice, BY_TRUTH);
        PartitionWriter byPrediction = new PartitionWriter(out, slice, BY_PREDICTION)) {
      for (Path file : assignments) {
        new AssignmentFile(file)
            .forEach(
                (mention, entity) -> {
                  GroundTruth truth = corpus.truth(mention);
                  long predicted = Hashes.of(entity);
                  byTruth.write(truth.entity(), truth, predicted);
                  byPrediction.write(predicted, truth, predicted);
                });
      }
    }
  }

  /** One machine's files of one kind, one in each share. */
  private static final class PartitionWriter implements AutoCloseable {
    private final List<DataOutputStream> shares = new ArrayList<>();

    PartitionWriter(Path out, CorpusPart slice, String kind) throws IOException {
      for (int share = 0; share < slice.count(); share++) {
        Path folder = Files.createDirectories(out.resolve("share-" + share));
        Path file = file(folder, slice.index(), kind);
        shares.add(new DataOutputStream(new FastBufferedOutputStream(Files.newOutputStream(file))));
      }
    }

    void write(long entity, GroundTruth truth, long predicted) {
      DataOutputStream share = shares.get(Math.floorMod(Hashes.of(entity, 0), shares.size()));
      try {
        share.writeLong(truth.number());
        share.writeLong(truth.entity());
        share.writeLong(predicted);
        share.writeByte(EvaluationSlice.bitsOf(truth, truth.day() > 0));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() throws IOException {
      for (DataOutputStream share : shares) {
        share.close();
      }
    }
  }

  /** Scores a share's folder, once it holds the files from every machine. */
  public static PartitionSums score(Path folder, CorpusPart share) throws IOException {
    LongSet seen = new LongOpenHashSet();
    LineConsumer onlyOnce =
        (number, entity) -> {
          if (!seen.add(number)) {
            throw new BadInputException("mention number " + number + " " + FileEvaluation.REPEATED);
          }
        };
    List<SliceSums> recall = read(folder, share.count(), BY_TRUTH, onlyOnce).recall();
    ClusteringEvaluation predicted =
        read(folder, share.count(), BY_PREDICTION, (number, entity) -> {});
    FalseMerge crowd = predicted.largestCrowd();
    List<Long> numbers = new ArrayList<>();
    if (crowd.trueEntities() > FalseMerge.MAX_TRUE_ENTITIES) {
      read(
          folder,
          share.count(),
          BY_PREDICTION,
          (number, entity) -> {
            if (ClusteringEvaluation.keyOf(entity) == crowd.entity() && numbers.size() < MAX_KEPT) {
              numbers.add(number);
            }
          });
    }
    return new PartitionSums(
        share,
        new SliceSums.PrecisionAndRecallSums(predicted.precision(), recall),
        predicted.worstMerge(),
        crowd,
        numbers);
  }

  /** The worst false merge in any of the shares. */
  public static FalseMerge worstMerge(List<PartitionSums> shares) {
    return shares.stream().map(PartitionSums::worstMerge).max(FalseMerge.LEAST_FIRST).orElseThrow();
  }

  /** The share that has the entity with the most true entities. */
  public static PartitionSums withLargestCrowd(List<PartitionSums> shares) {
    return Collections.max(
        shares,
        Comparator.comparing(PartitionSums::largestCrowd, FalseMerge.FEWEST_ENTITIES_FIRST));
  }

  /** The share's {@link PartitionSums#crowdMentions}, generated again. */
  public List<LabeledMention> crowdOf(PartitionSums share) {
    return share.crowdMentions.stream().map(corpus::mention).toList();
  }

  private interface LineConsumer {
    void accept(long number, long predictedEntity);
  }

  private static ClusteringEvaluation read(Path folder, int slices, String kind, LineConsumer lines)
      throws IOException {
    ClusteringEvaluation evaluation = new ClusteringEvaluation();
    for (int slice = 0; slice < slices; slice++) {
      Path file = file(folder, slice, kind);
      if (!Files.exists(file)) {
        throw new BadInputException(file + " is missing; copy it from machine " + slice);
      }
      try (var in = new DataInputStream(new FastBufferedInputStream(Files.newInputStream(file)))) {
        for (long left = Files.size(file) / LINE_BYTES; left > 0; left--) {
          long number = in.readLong();
          long truth = in.readLong();
          long predicted = in.readLong();
          lines.accept(number, predicted);
          evaluation.add(truth, predicted, in.readByte());
        }
      }
    }
    return evaluation;
  }

  private static Path file(Path share, int slice, String kind) {
    return share.resolve("from-" + slice + "." + kind);
  }

  /** The scores of each slice that has mentions, from all the shares. */
  public Map<EvaluationSlice, QualityScores> add(List<PartitionSums> shares) {
    int count = shares.get(0).share.count();
    List<Integer> found = shares.stream().map(one -> one.share.index()).sorted().toList();
    if (!found.equals(IntStream.range(0, count).boxed().toList())) {
      throw new BadInputException(
          "expected each of %d shares once, but found %s".formatted(count, found));
    }
    SliceSums.PrecisionAndRecallSums sums =
        shares.stream()
            .map(PartitionSums::sums)
            .reduce(SliceSums.PrecisionAndRecallSums::plus)
            .orElseThrow();
    long expected = corpus.size(0) + corpus.corpusSpec().days() * corpus.corpusSpec().dayMentions();
    for (List<SliceSums> side : List.of(sums.recall(), sums.precision())) {
      long assigned = side.get(EvaluationSlice.OVERALL.ordinal()).mentions();
      if (assigned != expected) {
        throw new BadInputException(
            "%d mentions have an entity; the corpus has %d".formatted(assigned, expected));
      }
    }
    return sums.scores();
  }
}
