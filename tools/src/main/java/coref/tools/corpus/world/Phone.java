package coref.tools.corpus.world;

/** A telephone number. */
public record Phone(Country country, String area, String line) {

  static Phone draw(SeededRandom dice, Country country) {
    return new Phone(country, Integer.toString(dice.between(100, 999)), dice.code("9999999"));
  }

  /** In the national or the international way. */
  public String written(SeededRandom clerk) {
    return switch (clerk.below(4)) {
      case 0 -> "0" + area + " " + line;
      case 1 -> "+" + country.dial() + area + line;
      default -> "+" + country.dial() + " " + area + " " + line;
    };
  }
}
