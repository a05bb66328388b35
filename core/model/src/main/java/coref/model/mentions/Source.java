package coref.model.mentions;

import coref.common.BadInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Where mentions come from. Its name goes in front of their ids and of their filings' ids, so that
 * two registers can both number theirs from 1.
 *
 * @param sharesDocs whether its filings are those of other sources too, and so keep their ids
 */
public record Source(String name, boolean sharesDocs) {
  private static final int MAX_IN_FILTER = 32;

  /** The names in a filter, which has commas between them. */
  public static Set<String> checkNames(String names) {
    Set<String> checked = new TreeSet<>();
    for (String name : names.split(",", -1)) {
      checked.add(checkName(name));
    }
    if (checked.size() > MAX_IN_FILTER) {
      throw new BadInputException("There are too many sources; name at most " + MAX_IN_FILTER);
    }
    return checked;
  }

  /** Refuses a name that is the {@link Mention#feed} of no id, and so would select nothing. */
  public static String checkName(String name) {
    if (name.isEmpty() || !Mention.feedOf(name + ":").equals(name)) {
      throw new BadInputException(
          "The source is \"%s\"; expected what its ids have before their first colon, of up to 128 characters"
              .formatted(name));
    }
    return name;
  }

  public String qualify(String id) {
    return MentionJson.checkId(name + ":" + MentionJson.checkId(id));
  }

  public Mention qualify(Mention mention) {
    String id = qualify(mention.id());
    boolean keepsDoc = sharesDocs || !mention.hasFiling();
    return RelationJson.withOtherIds(mention, this::qualify)
        .withIds(id, keepsDoc ? mention.doc() : name + ":" + mention.doc());
  }

  /**
   * The mention itself, and what it would be if its source shared its filings. Earlier releases
   * stored it so. There may be several, since a source's name may have colons. A data frame's
   * prefix that does not end in a colon is followed by two in the filing's id.
   */
  public static List<Mention> spellingsOf(Mention mention) {
    List<Mention> spellings = new ArrayList<>(List.of(mention));
    String doc = mention.doc() == null ? "" : mention.doc();
    int end = doc.indexOf(':') + 1;
    while (end > 0 && mention.id().regionMatches(0, doc, 0, end)) {
      spellings.add(mention.withIds(mention.id(), doc.substring(end)));
      end = doc.indexOf(':', end) + 1;
    }
    if (end > 1 && doc.startsWith(":", end) && mention.id().regionMatches(0, doc, 0, end - 1)) {
      spellings.add(mention.withIds(mention.id(), doc.substring(end + 1)));
    }
    return spellings;
  }
}
