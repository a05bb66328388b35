package coref.batch.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AssignmentFormatTest {
  @Test
  void theNameChoosesTheFormatAndEachEscapesWhatItMust() throws IOException {
    assertThat(written("out")).isEqualTo("a,\"é\"\te1\n");
    assertThat(written("out.CSV")).isEqualTo("id,entity\n\"a,\"\"é\"\"\",e1\n");
    assertThat(written("out.ndjson")).isEqualTo("{\"id\":\"a,\\\"é\\\"\",\"entity\":\"e1\"}\n");
  }

  @Test
  void aMentionThatStandsAloneHasAnEmptyConfidence() throws IOException {
    assertThat(withConfidence("out")).isEqualTo("a\te1\t0.57\nb\te2\t\n");
    assertThat(withConfidence("out.csv")).isEqualTo("id,entity,confidence\na,e1,0.57\nb,e2,\n");
    assertThat(withConfidence("out.ndjson"))
        .contains("\"confidence\":0.57}", "\"confidence\":null}");
  }

  @Test
  void noFileGetsOtherContentThanItsNameSays() throws IOException {
    assertThat(written("out.jsonl")).isEqualTo(written("out.ndjson"));
    for (String name : List.of("out.xlsx", "out.csv.gz", "out.JSON", "out.tsv.gz/")) {
      assertThatThrownBy(() -> written(name)).hasMessageContaining("cannot be written");
    }
  }

  private static String withConfidence(String name) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    AssignmentFormat.AssignmentSupplier rows =
        row -> {
          row.accept("a", "e1", 0.57);
          row.accept("b", "e2", null);
        };
    AssignmentFormat.of(name).write(rows, true, out);
    return out.toString(UTF_8);
  }

  private static String written(String name) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    AssignmentFormat.of(name).write(row -> row.accept("a,\"é\"", "e1", null), false, out);
    return out.toString(UTF_8);
  }
}
