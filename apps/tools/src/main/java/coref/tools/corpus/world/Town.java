package coref.tools.corpus.world;

/** One of a country's towns, which are ranked by size and follow Zipf's law. */
public record Town(Country country, int rank) {
  private static final int TOWNS = 20_000;
  private static final int STREETS_IN_THE_LARGEST = 60_000;

  static Town draw(SeededRandom random, Country country) {
    return new Town(country, (int) random.zipf(TOWNS, 0.7));
  }

  public WordSpellings name() {
    return rank < country.towns().size()
        ? country.towns().get(rank)
        : WordSpellings.of(country.placeName(random().split("name")));
  }

  public WordSpellings region() {
    return country.regions().get(rank % country.regions().size());
  }

  StreetAddress address(SeededRandom random) {
    int street = random.nextBelow(20 + STREETS_IN_THE_LARGEST / (rank + 1));
    int house = 1 + (int) (random.nextDouble() * random.nextDouble() * 250);
    return new StreetAddress(
        this, street, house, random.chance(0.25) ? random.nextBetween(1, 40) : 0);
  }

  /** The map is the same under every seed. */
  SeededRandom random() {
    return new SeededRandom(rank).split(country.domain());
  }
}
