package coref.tools.corpus.world;

/** One of a country's towns, which are ranked by size and follow Zipf's law. */
public record Town(Country country, int rank) {
  private static final int TOWNS = 20_000;
  private static final int STREETS_IN_THE_LARGEST = 60_000;

  static Town draw(SeededRandom dice, Country country) {
    return new Town(country, (int) dice.zipf(TOWNS, 0.7));
  }

  public WordSpellings name() {
    return rank < country.towns().size()
        ? country.towns().get(rank)
        : WordSpellings.of(country.placeName(dice().about("name")));
  }

  public WordSpellings region() {
    return country.regions().get(rank % country.regions().size());
  }

  StreetAddress address(SeededRandom dice) {
    int street = dice.below(20 + STREETS_IN_THE_LARGEST / (rank + 1));
    int house = 1 + (int) (dice.unit() * dice.unit() * 250);
    return new StreetAddress(this, street, house, dice.chance(0.25) ? dice.between(1, 40) : 0);
  }

  /** The map is the same under every seed. */
  SeededRandom dice() {
    return new SeededRandom(rank).about(country.domain());
  }
}
