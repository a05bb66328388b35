package coref.batch.options;

import coref.common.BadInputException;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Model.CommandSpec;

/** Options of the form KEY=VALUE, of which picocli keeps only the last for each key. */
public final class KeyedOptions {
  private KeyedOptions() {}

  public static void requireDistinctKeys(CommandSpec command, String option) {
    Set<String> keys = new HashSet<>();
    for (String pair : new HashSet<>(command.findOption(option).originalStringValues())) {
      String key = pair.split("=", 2)[0];
      if (!keys.add(key)) {
        throw new BadInputException("%s has \"%s\" twice; give it once.".formatted(option, key));
      }
    }
  }
}
