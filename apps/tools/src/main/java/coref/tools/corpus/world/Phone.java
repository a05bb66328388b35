package coref.tools.corpus.world;

/** A telephone number. */
public record Phone(Country country, String area, String line) {

  static Phone draw(SeededRandom random, Country country) {
    return new Phone(
        country, Integer.toString(random.nextBetween(100, 999)), random.fillPattern("9999999"));
  }

  /** In the national or the international way. */
  public String written(SeededRandom variation) {
    return switch (variation.nextBelow(4)) {
      case 0 -> "0" + area + " " + line;
      case 1 -> "+" + country.dial() + area + line;
      default -> "+" + country.dial() + " " + area + " " + line;
    };
  }
}
