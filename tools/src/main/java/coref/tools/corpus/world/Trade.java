package coref.tools.corpus.world;

import java.util.List;

/** A line of business: the words for it in companies' names, its occupations, and its jargon. */
record Trade(List<Word> names, List<Word> occupations, List<Word> jargon) {
  static final Vocabulary BUSINESS = new Vocabulary("business");

  private static final List<Trade> ALL =
      BUSINESS.words("trades").stream()
          .map(trade -> SkewedLexicon.lists(BUSINESS.text(trade.usual())))
          .map(lists -> new Trade(lists.get(0), lists.get(1), lists.get(2)))
          .toList();

  static Trade draw(Dice dice) {
    return dice.favoured(ALL);
  }
}
