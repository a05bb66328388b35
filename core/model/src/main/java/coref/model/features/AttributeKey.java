package coref.model.features;

import coref.dataflow.codec.Hashes;
import coref.model.text.RecentResults;

/**
 * An attribute's key, with all that it decides about how its values are read. A corpus has few
 * keys, so their rules run once for each, and not for each value. Immutable.
 */
public final class AttributeKey {
  /** The keys whose values have a reader of their own. */
  enum Kind {
    ADDRESS,
    ASSOCIATES,
    BIRTH_DATE,
    EMAIL,
    GENDER,
    ORG,
    PHONE,
    PLACE,
    POSTCODE,
    WEAK_ALIAS,
    OTHER
  }

  private static final RecentResults<AttributeKey> RECENT = new RecentResults<>(AttributeKey::new);

  private final String sent;
  private final String canonical;
  private final String identity;
  private final long hash;

  final Kind kind;
  final boolean isWellKnown;
  final boolean namesIdentifier;
  final DateValue.KeyMeaning dates;
  final DeclaredNames.KeyMeaning names;
  final AttributeParts.Part part;

  private AttributeKey(String sent) {
    this.sent = sent;
    canonical = AttributeKeys.canonical(sent);
    identity = AttributeKeys.computeIdentity(sent);
    hash = Hashes.of(identity);
    kind = kindOf(identity);
    isWellKnown = AttributeKeys.isWellKnown(identity);
    namesIdentifier = AttributeKeys.namesAnyIdentifier(identity);
    dates = DateValue.KeyMeaning.of(identity);
    names = DeclaredNames.KeyMeaning.of(identity);
    part = AttributeParts.Part.of(sent);
  }

  public static AttributeKey of(String sent) {
    return RECENT.get(sent);
  }

  private static Kind kindOf(String identity) {
    return switch (identity) {
      case "address" -> Kind.ADDRESS;
      case "associates" -> Kind.ASSOCIATES;
      case "birth_date" -> Kind.BIRTH_DATE;
      case "email" -> Kind.EMAIL;
      case "gender" -> Kind.GENDER;
      case "org" -> Kind.ORG;
      case "phone" -> Kind.PHONE;
      case "city", "region", "country", "birth_place" -> Kind.PLACE;
      case "postcode" -> Kind.POSTCODE;
      case "weakalias" -> Kind.WEAK_ALIAS;
      default -> Kind.OTHER;
    };
  }

  public String sent() {
    return sent;
  }

  /** See {@link AttributeKeys#canonical}. */
  public String canonical() {
    return canonical;
  }

  /** See {@link AttributeKeys#identity}. */
  public String identity() {
    return identity;
  }

  /** Of its identity. */
  public long hash() {
    return hash;
  }

  public boolean isAddress() {
    return kind == Kind.ADDRESS;
  }

  /** Whether its values are phone numbers, e-mail addresses or addresses. */
  boolean isContact() {
    return kind == Kind.PHONE || kind == Kind.EMAIL || kind == Kind.ADDRESS;
  }
}
