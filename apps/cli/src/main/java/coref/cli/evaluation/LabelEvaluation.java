package coref.cli.evaluation;

import coref.batch.labels.LabelTable;
import coref.batch.labels.LabelTable.Pair;
import coref.client.CorefClient;
import coref.client.HeldSnapshot;
import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.store.export.ExportFile;
import coref.tools.evaluation.AssignmentFile;
import coref.tools.evaluation.ClusteringEvaluation;
import coref.tools.evaluation.QualityScores;
import coref.tools.evaluation.QualityScores.PrecisionRecall;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Judges an assignment on the labelled mentions alone, and keeps no others in memory. */
public final class LabelEvaluation {
  private final LabelTable labels;
  private final Set<String> ids;
  private final Map<String, String> predicted = new ConcurrentHashMap<>();
  private final Map<String, String> exactIds = new ConcurrentHashMap<>();
  private Long epoch;

  public LabelEvaluation(LabelTable labels) {
    this.labels = labels;
    ids = labels.ids();
  }

  public void predictBy(AssignmentFile file) {
    file.forEach(this::predict);
  }

  /** Reads the whole assignment, since look-ups of single mentions would span several epochs. */
  public void predictBy(CorefClient service) throws IOException, InterruptedException {
    try (HeldSnapshot snapshot = new HeldSnapshot(service, "latest")) {
      epoch = snapshot.epoch();
      snapshot.forEachLine(
          ExportFile.ASSIGNMENTS,
          line -> {
            int tab = line.indexOf('\t');
            predict(line.substring(0, tab), line.substring(tab + 1));
          });
    }
  }

  private void predict(String mention, String entity) {
    String id = LabelTable.plainId(mention);
    if (ids.contains(id)) {
      String earlier = exactIds.put(id, mention);
      if (earlier != null) {
        throw new BadInputException(
            "the assignment has both \"%s\" and \"%s\", which a label cannot tell apart"
                .formatted(earlier, mention));
      }
      predicted.put(id, entity);
    }
  }

  private Pair exactPair(String first, String second) {
    return Pair.of(exactIds.get(first), exactIds.get(second));
  }

  /**
   * @param subset whether to leave out the mentions that the assignment lacks, or to refuse it
   */
  public LabelReport report(boolean subset) {
    List<String> missing = ids.stream().filter(id -> !predicted.containsKey(id)).sorted().toList();
    if (!missing.isEmpty() && (!subset || predicted.isEmpty())) {
      throw new BadInputException(
          "the assignment lacks %d of the %d labelled mentions, such as \"%s\"; write their ids in full, with any source, or pass --subset to score the others"
              .formatted(missing.size(), ids.size(), missing.get(0)));
    }
    return labels.pairs().isEmpty() ? ofEntities(missing) : ofPairs(missing);
  }

  private LabelReport ofPairs(List<String> missing) {
    List<Pair> falseMerges = new ArrayList<>();
    List<Pair> missedMerges = new ArrayList<>();
    int judged = 0;
    int found = 0;
    for (Map.Entry<Pair, Boolean> label : labels.pairs().entrySet()) {
      Pair pair = label.getKey();
      if (predicted.containsKey(pair.first()) && predicted.containsKey(pair.second())) {
        judged++;
        boolean merged = predicted.get(pair.first()).equals(predicted.get(pair.second()));
        if (merged != label.getValue()) {
          (merged ? falseMerges : missedMerges).add(exactPair(pair.first(), pair.second()));
        } else if (merged) {
          found++;
        }
      }
    }
    if (judged == 0) {
      throw new BadInputException("the assignment has both mentions of no labelled pair");
    }
    PrecisionRecall pairwise =
        new PrecisionRecall(share(found, falseMerges.size()), share(found, missedMerges.size()));
    return new LabelReport(epoch, judged, pairwise, null, falseMerges, missedMerges, missing);
  }

  private static double share(int right, int wrong) {
    return (double) right / (right + wrong);
  }

  /** An entity in n pieces gives n - 1 errors: each piece's first mention with the entity's. */
  private LabelReport ofEntities(List<String> missing) {
    ClusteringEvaluation evaluation = new ClusteringEvaluation();
    List<Pair> falseMerges = new ArrayList<>();
    List<Pair> missedMerges = new ArrayList<>();
    Map<String, String> firstOfEntity = new HashMap<>();
    Map<String, String> firstOfLabel = new HashMap<>();
    Set<List<String>> pieces = new HashSet<>();
    labels
        .entities()
        .forEach(
            (id, label) -> {
              String entity = predicted.get(id);
              if (entity != null) {
                evaluation.add(Hashes.of(label), Hashes.of(entity));
                if (pieces.add(List.of(label, entity))) {
                  pairWithFirst(firstOfEntity.putIfAbsent(entity, id), id, falseMerges);
                  pairWithFirst(firstOfLabel.putIfAbsent(label, id), id, missedMerges);
                }
              }
            });
    QualityScores scores = evaluation.scores();
    return new LabelReport(
        epoch,
        predicted.size(),
        scores.pairwise(),
        scores.bCubed(),
        falseMerges,
        missedMerges,
        missing);
  }

  private void pairWithFirst(String first, String id, List<Pair> errors) {
    if (first != null) {
      errors.add(exactPair(first, id));
    }
  }
}
