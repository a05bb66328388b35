package coref.tools.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.codec.Hashes;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.evaluation.DistributedEvaluation.PartitionSums;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistributedEvaluationTest {
  private static final int MACHINES = 3;

  private final SyntheticCorpus corpus =
      new SyntheticCorpus(CorpusSpec.of(CorpusProfile.SKEWED, 3, 5000).withDays(2, 150));
  private final DistributedEvaluation shared = new DistributedEvaluation(corpus);
  private final DayEvaluation alone = new DayEvaluation(corpus, 1, 2);
  private final List<String> lines = new ArrayList<>();

  @TempDir Path folder;

  @BeforeEach
  void groupByName() {
    for (int day = 0; day <= 2; day++) {
      corpus.forEach(
          day,
          CorpusPart.WHOLE,
          labeled -> {
            alone.add(labeled.mention().id(), labeled.mention().name());
            lines.add(labeled.mention().id() + "\t" + labeled.mention().name());
          });
    }
  }

  @Test
  void givesTheScoresOfOneMachine() throws IOException {
    Map<EvaluationSlice, QualityScores> expected = alone.scores();
    expected.keySet().removeAll(List.of(EvaluationSlice.TOUCHED, EvaluationSlice.REVISED));

    assertThat(shared.add(shares()))
        .usingRecursiveComparison()
        .withEqualsForType((a, b) -> Math.abs(a - b) < 1e-9, Double.class)
        .isEqualTo(expected);
  }

  @Test
  void givesTheWorstFalseMergeOfOneMachine() throws IOException {
    ClusteringEvaluation whole = new ClusteringEvaluation();
    for (String line : lines) {
      String[] columns = line.split("\t", 2);
      whole.add(corpus.truth(columns[0]).entity(), Hashes.of(columns[1]));
    }

    assertThat(DistributedEvaluation.worstMerge(shares()))
        .isEqualTo(whole.worstMerge())
        .isNotEqualTo(FalseMerge.NONE);
  }

  @Test
  void keepsTheMentionsOfTheLargestCrowd() throws IOException {
    List<String> crowd = new ArrayList<>();
    for (int line = 0; line < lines.size(); line += 5) {
      crowd.add(lines.get(line).split("\t", 2)[0]);
      lines.set(line, crowd.get(crowd.size() - 1) + "\tcrowd");
    }

    assertThat(shared.crowdOf(DistributedEvaluation.withLargestCrowd(shares())))
        .extracting(labeled -> labeled.mention().id())
        .containsExactlyInAnyOrderElementsOf(crowd);
  }

  @Test
  void aMissingMentionIsRefusedEvenIfAnotherTakesItsPlace() {
    lines.remove(0);
    assertThatThrownBy(() -> shared.add(shares())).hasMessageContaining("5299 mentions");

    lines.add(lines.get(0));
    assertThatThrownBy(this::shares).hasMessageContaining("is repeated");
  }

  @Test
  void aMissingShareIsRefused() {
    assertThatThrownBy(() -> shared.add(shares().subList(1, MACHINES)))
        .hasMessageContaining("each of 3 shares once");
  }

  private List<PartitionSums> shares() throws IOException {
    for (int machine = 0; machine < MACHINES; machine++) {
      CorpusPart slice = new CorpusPart(machine, MACHINES);
      List<String> own =
          lines.subList((int) slice.from(lines.size()), (int) slice.to(lines.size()));
      shared.split(List.of(Files.write(folder.resolve("slice.tsv"), own)), slice, folder);
    }
    List<PartitionSums> shares = new ArrayList<>();
    for (int share = 0; share < MACHINES; share++) {
      shares.add(
          DistributedEvaluation.score(
              folder.resolve("share-" + share), new CorpusPart(share, MACHINES)));
    }
    return shares;
  }
}
