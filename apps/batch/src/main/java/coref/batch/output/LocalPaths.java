package coref.batch.output;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads the paths of a command line. */
public final class LocalPaths {
  /** A single letter before the colon would be a drive. */
  private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]+:/");

  private LocalPaths() {}

  public static boolean isUrl(String text) {
    return URL.matcher(text).lookingAt();
  }

  /** Refuses a URL, which would otherwise become a folder that is named after its scheme. */
  public static Path parse(String text) {
    if (isUrl(text)) {
      throw new TypeConversionException(
          "%s is a URL, and only a path on this machine works here. Give one, and copy the files with that storage's own tool."
              .formatted(text));
    }
    return Path.of(text);
  }
}
