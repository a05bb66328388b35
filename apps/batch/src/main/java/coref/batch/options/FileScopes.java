package coref.batch.options;

import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The values of one option, each of which may be for one file or folder only: "donors.csv:id=ref".
 * A column's name may have a colon too, so only a prefix that names an input counts.
 */
final class FileScopes implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final Pattern FILE_PREFIX =
      Pattern.compile("(?i)[^=:]*\\.([ct]sv|txt|gz|zip|xls[xm]|parquet|(nd)?jsonl?):");

  private final List<String> shared = new ArrayList<>();
  private final Map<String, List<String>> byFile = new HashMap<>();

  FileScopes(String option, List<String> values, List<InputFile> files) {
    for (String value : values.stream().distinct().toList()) {
      if (!addToFiles(value, files)) {
        if (FILE_PREFIX.matcher(value).lookingAt()) {
          throw new BadInputException(
              "%s %s is for a file that is not among the inputs.".formatted(option, value));
        }
        shared.add(value);
      }
    }
  }

  private boolean addToFiles(String value, List<InputFile> files) {
    for (int colon = value.lastIndexOf(':'); colon > 0; colon = value.lastIndexOf(':', colon - 1)) {
      String scope = value.substring(0, colon).replaceAll("^(\\./|/)|/$", "");
      List<InputFile> named = files.stream().filter(file -> names(scope, file)).toList();
      for (InputFile file : named) {
        byFile
            .computeIfAbsent(file.toString(), path -> new ArrayList<>())
            .add(value.substring(colon + 1));
      }
      if (!named.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static boolean names(String scope, InputFile file) {
    String path = "/" + file;
    return path.endsWith("/" + scope) || (file.inFolder() && path.contains("/" + scope + "/"));
  }

  /** The values that name no file. */
  List<String> shared() {
    return shared;
  }

  List<String> own(InputFile file) {
    return byFile.getOrDefault(file.toString(), List.of());
  }

  /** For an option with one value: the file's own, or else the shared one, or else null. */
  String last(InputFile file) {
    List<String> values = own(file).isEmpty() ? shared : own(file);
    return values.isEmpty() ? null : values.get(values.size() - 1);
  }
}
