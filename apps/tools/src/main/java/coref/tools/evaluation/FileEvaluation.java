package coref.tools.evaluation;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.file.Path;

/**
 * Scores one file of assignments against another. Ids are held as 64-bit hashes, so 20 million
 * mentions fit in a heap of 1.5 GiB; the file is read again to name a line that is at fault.
 */
public final class FileEvaluation {
  static final String REPEATED = "is repeated; give each mention exactly one entity";

  private FileEvaluation() {}

  /** The scores of what {@link #read} gives. */
  public static QualityScores score(Path truthFile, Path predictedFile, boolean subset) {
    return read(truthFile, predictedFile, subset).scores();
  }

  /**
   * @param subset whether to leave out the mentions that the prediction lacks, or to refuse it
   * @throws BadInputException if an id is repeated, or is in only one of the files
   */
  public static ClusteringEvaluation read(Path truthFile, Path predictedFile, boolean subset) {
    SortedAssignments truth = SortedAssignments.read(new AssignmentFile(truthFile));
    SortedAssignments predicted = SortedAssignments.read(new AssignmentFile(predictedFile));
    long[] trueEntities = predicted.mentions; // Each slot is reused once its mention is matched.
    int matched = 0;
    for (int i = 0; i < truth.mentions.length; i++) {
      long mention = truth.mentions[i];
      if (matched < trueEntities.length && predicted.mentions[matched] == mention) {
        trueEntities[matched++] = truth.entities[i];
      } else if (matched < trueEntities.length && predicted.mentions[matched] < mention) {
        break;
      } else if (!subset) {
        String complaint = "is missing from %s; assign it, or pass --subset to score the others";
        throw truth.file.refuse(mention, 1, complaint.formatted(predictedFile));
      }
    }
    if (matched < trueEntities.length) {
      String complaint =
          "is missing from " + truthFile + "; check that the two files belong together";
      throw predicted.file.refuse(predicted.mentions[matched], 1, complaint);
    }
    return new ClusteringEvaluation(trueEntities, predicted.entities);
  }

  /** A file's lines as hashes, in the order of the mention's. */
  private record SortedAssignments(AssignmentFile file, long[] mentions, long[] entities) {
    static SortedAssignments read(AssignmentFile file) {
      LongArrayList mentions = new LongArrayList();
      LongArrayList entities = new LongArrayList();
      file.forEach(
          (mention, entity) -> {
            mentions.add(Hashes.of(mention));
            entities.add(Hashes.of(entity));
          });
      if (mentions.isEmpty()) {
        throw new BadInputException(file.path() + ":1: the file is empty; expected assignments");
      }
      mentions.trim();
      entities.trim();
      long[] sorted = mentions.elements();
      LongArrays.radixSort(sorted, entities.elements());
      for (int i = 1; i < sorted.length; i++) {
        if (sorted[i] == sorted[i - 1]) {
          throw file.refuse(sorted[i], 2, REPEATED);
        }
      }
      return new SortedAssignments(file, sorted, entities.elements());
    }
  }
}
