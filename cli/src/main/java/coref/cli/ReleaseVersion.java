package coref.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import picocli.CommandLine.IVersionProvider;

/** What {@code --version} prints. The build copies the number from the root pom.xml. */
final class ReleaseVersion implements IVersionProvider {
  @Override
  public String[] getVersion() throws IOException {
    try (InputStream file = ReleaseVersion.class.getResourceAsStream("version.txt")) {
      return new String[] {"coref " + new String(file.readAllBytes(), UTF_8).strip()};
    }
  }
}
