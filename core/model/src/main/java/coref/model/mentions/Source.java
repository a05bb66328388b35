package coref.model.mentions;

import java.util.ArrayList;
import java.util.List;

/**
 * Where mentions come from. Its name goes in front of their ids and of their filings' ids, so that
 * two registers can both number theirs from 1.
 *
 * @param sharesDocs whether its filings are those of other sources too, and so keep their ids
 */
public record Source(String name, boolean sharesDocs) {
  public Mention qualify(Mention mention) {
    String id = MentionJson.checkId(name + ":" + MentionJson.checkId(mention.id()));
    boolean keepsDoc = sharesDocs || !mention.hasFiling();
    return mention.withIds(id, keepsDoc ? mention.doc() : name + ":" + mention.doc());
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
