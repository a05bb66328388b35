package coref.model.mentions;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The conflict that tells a sender which parties of a {@linkplain FilingJson line} are not stored.
 * It has none of their text, nor a hash of it, since they may be erased ones. It lies under a
 * withdrawn id of its own, so exports and backups carry it as they do any conflict.
 */
public final class WithheldParties {
  /** The further field with the parties' places, and the reason. A receipt does not know it. */
  public static final String DETAILS = "_withheld";

  /** Stands between the filing and its revision in the conflict's id. */
  private static final String INFIX = "#withheld-in-";

  static final Pattern ID = Pattern.compile(INFIX + "-?\\d{1,19}$");

  /** Why they are not stored. */
  public enum Reason {
    MAY_BE_ERASED("it may be an erased party of this filing"),
    NO_NUMBER_LEFT("this filing has used all of its numbers");

    private final String text;

    Reason(String text) {
      this.text = text;
    }
  }

  private WithheldParties() {}

  /** Whether it is the id of such a conflict, which must never be served. */
  public static boolean isId(String id) {
    return ID.matcher(id).find();
  }

  /** The conflict that a line may get, without its {@link #DETAILS}. Any of its parties will do. */
  public static Mention conflictOf(Mention unnumbered) {
    return standIn(unnumbered, "(withheld party)", Map.of("_parties", sizeOfLine(unnumbered)));
  }

  /** What admission has to be sent to list it: a withdrawal, a winner, and the conflict. */
  public static List<Mention> report(
      Mention unnumbered, Collection<Integer> places, Reason reason) {
    String details =
        "{\"places\":%s,\"reason\":\"%s; give this party an id\"}"
            .formatted(places.toString().replace(" ", ""), reason.text);
    Mention conflict = conflictOf(unnumbered);
    return List.of(
        Mention.withdrawal(conflict.id(), conflict.revision(), Mention.LAST_TICKET),
        standIn(unnumbered, "(no party)", Map.of()),
        conflict.withExtra(Map.of("_parties", sizeOfLine(unnumbered), DETAILS, details)));
  }

  private static String sizeOfLine(Mention unnumbered) {
    return Integer.toString(Math.abs(PartyId.markOf(unnumbered)));
  }

  private static Mention standIn(Mention unnumbered, String name, Map<String, String> extra) {
    String id =
        PartyId.parse(unnumbered.id()).orElseThrow().filing() + INFIX + unnumbered.revision();
    return new Mention(
        id, null, Mention.Type.PERSON, name, Map.of(), null, unnumbered.revision(), extra);
  }
}
