package coref.tools.corpus.filings;

import coref.tools.corpus.world.Person;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.TrueEntity;
import java.util.List;
import java.util.Map;

/**
 * Gives each entity two kinds of identifier, under their own keys and as feeds really write them.
 */
final class IdentifierKinds {
  private static final List<String> FILLERS = List.of("Pending", "TBC", "Not provided");

  private IdentifierKinds() {}

  /** Moves a mention's {@code identifier}, and may add a number of the second kind. */
  static void rewrite(Map<String, String> attrs, TrueEntity entity, SeededRandom pen) {
    boolean person = entity instanceof Person;
    String number = attrs.remove(GeneratedAttribute.IDENTIFIER.key);
    if (number != null) {
      attrs.put(person ? "national_id" : "company_number", written(number, person, pen));
    }
    if (pen.chance(0.15)) {
      SeededRandom own = new SeededRandom(entity.id()).split(entity.identifier());
      attrs.put(
          person ? "passport_number" : "vat_number",
          own.fillPattern(person ? "A99999999" : "GB999999999"));
    }
  }

  private static String written(String number, boolean person, SeededRandom pen) {
    return switch (pen.nextBelow(40)) {
      case 0 -> pen.pick(FILLERS);
      case 1 -> "*****" + number.substring(Math.max(0, number.length() - 4));
      case 2, 3 -> (person ? "No. " : "Reg. No. ") + number;
      case 4, 5 -> person ? number : number + ".0";
      default -> number;
    };
  }
}
