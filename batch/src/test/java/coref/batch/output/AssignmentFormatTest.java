package coref.batch.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class AssignmentFormatTest {
  @Test
  void theNameChoosesTheFormatAndEachEscapesWhatItMust() throws IOException {
    assertThat(written("out")).isEqualTo("a,\"é\"\te1\n");
    assertThat(written("out.CSV")).isEqualTo("id,entity\n\"a,\"\"é\"\"\",e1\n");
    assertThat(written("out.ndjson")).isEqualTo("{\"id\":\"a,\\\"é\\\"\",\"entity\":\"e1\"}\n");
  }

  private static String written(String name) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    AssignmentFormat.of(name).write(row -> row.accept("a,\"é\"", "e1"), out);
    return out.toString(UTF_8);
  }
}
