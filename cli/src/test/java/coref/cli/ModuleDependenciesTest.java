package coref.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dependencies point up the list of modules only, and each framework stays in its module. */
final class ModuleDependenciesTest {
  private static final Pattern USE =
      Pattern.compile(
          "^import (?:static )?(?:coref\\.(\\w+)|org\\.apache\\.(spark|bookkeeper|zookeeper|curator))\\.",
          Pattern.MULTILINE);

  @ParameterizedTest
  @CsvSource({
    "model,     model",
    "inference, model inference",
    "spark,     model inference spark",
    "store,     model inference store",
    "cluster,   model inference store cluster spark bookkeeper zookeeper curator",
    "server,    model inference store cluster server curator",
    "corpus,    model corpus",
    "batch,     model inference store spark batch",
    "cli,       model inference store cluster server corpus batch cli curator",
  })
  void aModuleUsesOnlyWhatIsAboveIt(String module, String allowed) throws IOException {
    List<String> used = new ArrayList<>();
    try (Stream<Path> files = Files.walk(Path.of("..", module, "src", "main", "java"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        USE.matcher(Files.readString(file))
            .results()
            .forEach(use -> used.add(use.group(1) == null ? use.group(2) : use.group(1)));
      }
    }
    assertThat(used.stream().distinct()).isNotEmpty().isSubsetOf(allowed.split(" "));
  }
}
