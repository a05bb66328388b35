package coref.cli.options;

import coref.common.BadInputException;
import java.nio.file.Path;

/** Checks the numbers that options take. */
public final class OptionChecks {
  private OptionChecks() {}

  /** Refuses a {@code --shards} that would have no effect. */
  public static void requireSameShards(int given, int existing, Path dir) {
    if (given != existing) {
      throw new BadInputException(
          ("--shards is %d, but %s has %d, and keeps that number. Leave the option out. For more"
                  + " shards, run `coref cluster split`.")
              .formatted(given, dir, existing));
    }
  }

  public static void check(String option, long value, long least, long most) {
    if (value < least || value > most) {
      throw new BadInputException(
          option + " is " + value + "; expected " + least + " to " + most + ".");
    }
  }
}
