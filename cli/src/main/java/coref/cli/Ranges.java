package coref.cli;

import coref.model.BadInputException;

/** Checks the numbers that options take. */
final class Ranges {
  private Ranges() {}

  static void check(String option, long value, long least, long most) {
    if (value < least || value > most) {
      throw new BadInputException(
          option + " is " + value + "; expected " + least + " to " + most + ".");
    }
  }
}
