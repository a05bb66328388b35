package coref.tools.corpus;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.MentionFiles;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorpusFolderTest {
  @TempDir Path folder;

  @Test
  void thePartsJoinedAreTheWholeOnAnyNumberOfThreads() throws IOException {
    SyntheticCorpus corpus =
        new SyntheticCorpus(CorpusSpec.of(CorpusProfile.SKEWED, 7, 9001).withDays(2, 271));
    Path whole = write(corpus, CorpusPart.WHOLE, 4, "whole");
    List<Path> parts = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      parts.add(write(corpus, new CorpusPart(i, 7), 1, "part" + i));
    }
    for (String file : List.of("base.ndjson", "day1.ndjson", "day2.ndjson", "queries.ndjson")) {
      assertThat(joined(parts, file)).isNotEmpty().isEqualTo(joined(List.of(whole), file));
    }
    assertThat(joined(parts, "truth.tsv").stream().sorted().toList())
        .isEqualTo(joined(List.of(whole), "truth.tsv").stream().sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 39, 161, 3000})
  void theTruthHasEachMentionOfEachFileOnce(int mentions) throws IOException {
    SyntheticCorpus corpus =
        new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, 7, mentions));
    Path out = write(corpus, CorpusPart.WHOLE, 2, "corpus");
    List<String> expected = new ArrayList<>();
    for (int day = 0; day <= CorpusSpec.DEFAULT_DAYS; day++) {
      long read =
          MentionFiles.read(
              CorpusFolder.file(out, day),
              mention -> expected.add(mention.id() + "\te" + corpus.truth(mention.id()).entity()));
      assertThat(read).isEqualTo(corpus.size(day));
    }
    assertThat(Files.readAllLines(out.resolve("truth.tsv")))
        .isEqualTo(expected)
        .doesNotHaveDuplicates();
    assertThat(CorpusFolder.read(out).corpusSpec()).isEqualTo(corpus.corpusSpec());
  }

  @Test
  void aCorpusWithFewerDaysLeavesNoneOfTheOneItReplaces() throws IOException {
    CorpusSpec corpusSpec = CorpusSpec.of(CorpusProfile.ORDINARY, 7, 100);
    write(new SyntheticCorpus(corpusSpec), CorpusPart.WHOLE, 1, "corpus");
    Path out = write(new SyntheticCorpus(corpusSpec.withDays(1, 3)), CorpusPart.WHOLE, 1, "corpus");
    assertThat(out.toFile().list((dir, name) -> name.startsWith("day")))
        .containsExactly("day1.ndjson");
  }

  private Path write(SyntheticCorpus corpus, CorpusPart part, int threads, String name)
      throws IOException {
    new CorpusFolder(corpus, part, threads).write(folder.resolve(name), mentions -> {});
    return folder.resolve(name);
  }

  private static List<String> joined(List<Path> folders, String file) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path part : folders) {
      lines.addAll(Files.readAllLines(part.resolve(file)));
    }
    return lines;
  }
}
