package coref.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseVersionTest {
  @Test
  void theApiThePythonPackageAndTheChangelogNameTheCommandsRelease() throws IOException {
    String release = new ReleaseVersion().getVersion()[0].substring("coref ".length());

    assertThat(release).matches("\\d+\\.\\d+\\.\\d+");
    try (InputStream api = getClass().getResourceAsStream("/openapi.json")) {
      assertThat(new ObjectMapper().readTree(api).at("/info/version").asText()).isEqualTo(release);
    }
    assertThat(Files.readAllLines(Path.of("../../clients/python/pyproject.toml")))
        .contains("version = \"" + release + "\"");
    assertThat(Files.readAllLines(Path.of("../../CHANGELOG.md")))
        .filteredOn(line -> line.startsWith("## "))
        .startsWith("## " + release);
  }
}
