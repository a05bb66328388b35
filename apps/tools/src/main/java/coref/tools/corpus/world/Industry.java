package coref.tools.corpus.world;

import java.util.List;

/** A line of business: the words for it in companies' names, its occupations, and its jargon. */
record Industry(
    List<WordSpellings> names, List<WordSpellings> occupations, List<WordSpellings> jargon) {
  static final WordResource BUSINESS = new WordResource("business");

  private static final List<Industry> ALL =
      BUSINESS.words("trades").stream()
          .map(trade -> SkewedLexicon.lists(BUSINESS.text(trade.usual())))
          .map(lists -> new Industry(lists.get(0), lists.get(1), lists.get(2)))
          .toList();

  static Industry draw(SeededRandom random) {
    return random.pickSkewed(ALL);
  }
}
