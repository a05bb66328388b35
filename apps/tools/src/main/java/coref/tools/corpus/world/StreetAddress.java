package coref.tools.corpus.world;

/** A home or an office. {@code flat} is 0 if it is the whole house. */
public record StreetAddress(Town town, int street, int house, int flat) {

  /** The house and the street, abbreviated or not. */
  public String line(SeededRandom variation) {
    SeededRandom random = town.random().split(street);
    Country country = town.country();
    String line =
        random
            .pickSkewed(country.streets())
            .spell(variation, 0.3)
            .replace("#", Integer.toString(house))
            .replace("@", country.placeName(random));
    if (flat == 0 || variation.chance(0.15)) {
      return line;
    }
    return variation.chance(0.7) ? "Flat " + flat + ", " + line : line + ", Apt " + flat;
  }

  public String postcode() {
    String district = town.random().split("postcode").fillPattern(town.country().postcode());
    char[] code = district.toCharArray();
    SeededRandom random = town.random().split(street).split("postcode");
    String pattern = town.country().postcode();
    for (int i = 0; i < code.length; i++) {
      if (pattern.charAt(i) == '0') {
        code[i] = (char) ('0' + random.nextBelow(10));
      } else if (pattern.charAt(i) == 'a') {
        code[i] = (char) ('A' + random.nextBelow(26));
      }
    }
    return new String(code);
  }
}
