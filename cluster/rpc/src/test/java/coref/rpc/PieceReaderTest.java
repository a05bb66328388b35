package coref.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PieceReaderTest {
  private static final List<String> PIECES = List.of("abc", "", "d", "efghijk", "");

  private final PieceReader reader = new PieceReader();
  private final List<String> taken = new ArrayList<>();

  private void expectNext() {
    if (taken.size() < PIECES.size()) {
      reader.expect(
          PIECES.get(taken.size()).length(),
          piece -> {
            taken.add(new String(piece, UTF_8));
            expectNext();
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 11})
  void piecesDoNotDependOnHowTheBytesArrive(int atOnce) {
    expectNext();
    for (String bytes : Splitter.fixedLength(atOnce).split(String.join("", PIECES))) {
      reader.handle(Buffer.buffer(bytes));
    }
    assertThat(taken).isEqualTo(PIECES);

    reader.handle(Buffer.buffer("unexpected"));
    assertThat(taken).isEqualTo(PIECES);
  }
}
