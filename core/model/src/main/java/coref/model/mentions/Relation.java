package coref.model.mentions;

/**
 * What a mention states about itself and another mention. It is no evidence.
 *
 * @param other the other mention's id, which need not be stored
 * @param outgoing true if this mention owns, directs or the like; false if the other one does
 * @param kind in lower case
 * @param id by which a file of changes names it, or null. Several relations may share one
 */
public record Relation(String other, boolean outgoing, String kind, Terms terms, String id) {
  public static final String OWNS = "owns";
  public static final String DIRECTS = "directs";

  /**
   * Each is null unless it is stated.
   *
   * @param share in percent, as are the two ends of a share that is known only as a range
   * @param start as yyyy, yyyy-mm or yyyy-mm-dd, as is {@code end}
   * @param role the filing's own words, such as "company secretary"
   */
  public record Terms(
      Double share, Double minShare, Double maxShare, String start, String end, String role) {
    public static final Terms NONE = new Terms(null, null, null, null, null, null);
  }

  public Relation(String other, boolean outgoing, String kind, Terms terms) {
    this(other, outgoing, kind, terms, null);
  }

  /** The same relation as the other mention would state it about the mention with this id. */
  public Relation reversed(String mention) {
    return new Relation(mention, !outgoing, kind, terms, id);
  }

  public Relation withIds(String otherMention, String ownId) {
    return new Relation(otherMention, outgoing, kind, terms, ownId);
  }
}
