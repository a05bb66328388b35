package coref.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The release that this process runs. The build copies its number from the root pom.xml. */
public final class Release {
  public static final String VERSION = read();

  private Release() {}

  private static String read() {
    try {
      return Resources.toString(Release.class.getResource("version.txt"), UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
