package coref.tools.corpus.world;

/** A home or an office. {@code flat} is 0 if it is the whole house. */
public record StreetAddress(Town town, int street, int house, int flat) {

  /** The house and the street, abbreviated or not. */
  public String line(SeededRandom clerk) {
    SeededRandom dice = town.dice().about(street);
    Country country = town.country();
    String line =
        dice.favoured(country.streets())
            .spell(clerk, 0.3)
            .replace("#", Integer.toString(house))
            .replace("@", country.placeName(dice));
    if (flat == 0 || clerk.chance(0.15)) {
      return line;
    }
    return clerk.chance(0.7) ? "Flat " + flat + ", " + line : line + ", Apt " + flat;
  }

  public String postcode() {
    String district = town.dice().about("postcode").code(town.country().postcode());
    char[] code = district.toCharArray();
    SeededRandom dice = town.dice().about(street).about("postcode");
    String pattern = town.country().postcode();
    for (int i = 0; i < code.length; i++) {
      if (pattern.charAt(i) == '0') {
        code[i] = (char) ('0' + dice.below(10));
      } else if (pattern.charAt(i) == 'a') {
        code[i] = (char) ('A' + dice.below(26));
      }
    }
    return new String(code);
  }
}
