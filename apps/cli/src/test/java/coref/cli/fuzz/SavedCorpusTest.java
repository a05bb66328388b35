package coref.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays what the fuzzer has found, and searches no further: luck has no say in the tests. */
final class SavedCorpusTest {
  static Stream<String> names() {
    return FuzzTarget.ALL.keySet().stream().sorted();
  }

  @ParameterizedTest
  @MethodSource("names")
  void everyInputIsUnderstoodOrRefusedWithAMessage(String name) throws IOException {
    FuzzTarget target = FuzzTarget.ALL.get(name);
    for (byte[] seed : target.seeds()) {
      target.read(seed);
    }
    int replayed = 0;
    try (ZipInputStream corpus =
        new ZipInputStream(SavedCorpusTest.class.getResourceAsStream("/fuzz/" + name + ".zip"))) {
      for (ZipEntry entry; (entry = corpus.getNextEntry()) != null; replayed++) {
        byte[] input = corpus.readAllBytes();
        assertThatCode(() -> target.read(input)).as(entry.getName()).doesNotThrowAnyException();
      }
    }
    assertThat(replayed).isPositive();
  }
}
