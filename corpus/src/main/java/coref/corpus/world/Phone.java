package coref.corpus.world;

/** A telephone number. */
public record Phone(Country country, String area, String line) {

  /** In the national or the international way. */
  public String written(Dice clerk) {
    return switch (clerk.below(4)) {
      case 0 -> "0" + area + " " + line;
      case 1 -> "+" + country.dial() + area + line;
      default -> "+" + country.dial() + " " + area + " " + line;
    };
  }
}
