package coref.cli.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.common.BadInputException;
import coref.query.results.PageCursor;
import java.util.List;

final class CursorFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> seeds() {
    return List.of(new PageCursor(7, 8, 9).format().getBytes(UTF_8));
  }

  @Override
  public void read(byte[] input) {
    String text = new String(input, UTF_8);
    try {
      assertThat(PageCursor.parse(text).format()).isEqualTo(text);
    } catch (BadInputException refused) {
      assertThat(refused).hasMessageContaining("cursor");
    }
  }
}
