package coref.inference.stages.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/** A replay trusts today's rule for a log of the rule's version, so the two change together. */
final class RuleVersionTest {
  private static final long CHECKSUM = 898224995L;

  @Test
  void theRuleForStrangersIsThatOfItsVersion() throws IOException {
    Path admission = Path.of("src/main/java/coref/inference/stages/admission");
    String ranking = Files.readString(admission.resolve("BodyRanking.java"));
    int start = ranking.indexOf("boolean isKeptOutToday(");
    StringBuilder source =
        new StringBuilder(ranking.substring(start, ranking.indexOf("\n  }", start)));
    try (Stream<Path> files =
        Files.list(Path.of("../model/src/main/java/coref/model/corrections"))) {
      for (Path file : files.sorted().toList()) {
        source.append(Files.readString(file));
      }
    }
    CRC32 checksum = new CRC32();
    checksum.update(source.toString().replaceAll("(?s)/\\*.*?\\*/|\\s", "").getBytes(UTF_8));

    assertThat(checksum.getValue())
        .as(
            "The rule's code has changed. If any row can get another verdict, raise Model.FORMAT"
                + " above that of the last release, and FormatVersions.STRANGER_RULE_SINCE_MODEL to"
                + " the same. Then set CHECKSUM to the actual value")
        .isEqualTo(CHECKSUM);
  }
}
