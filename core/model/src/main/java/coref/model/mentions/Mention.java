package coref.model.mentions;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.text.MissingValues;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * One place where a record names a person or a company. Two mentions are equal exactly if they have
 * the same body and load, however their JSON was laid out.
 *
 * @param doc the filing that holds the mention, or null
 * @param attrs as they were sent, sorted by key. Evidence is read from {@code MentionAttributes}
 * @param context the text around the mention, or null
 * @param extra top-level fields that the contract does not know, as JSON text by name. They are
 *     kept and given back. {@code MentionAttributes} says which of them are evidence
 * @param load the number of the last load of a table that had this row, or 0. It orders the bodies
 *     of one revision within one service, and is in no JSON
 * @param guarded whether that load may not replace a body that names another party. In no JSON
 *     either
 * @param revisioned whether that load's table has revisions, so that its number orders nothing
 * @param ticket the number of the last command that sent this id outside a load, or 0. It ranks no
 *     body, and only orders the id against withdrawals. In no JSON either
 * @param afterTicket the last ticket that had been drawn when its revision first came. For revision
 *     0 on a cluster, only the last one that has marked the log. In no JSON either
 */
public record Mention(
    String id,
    String doc,
    Type type,
    String name,
    Map<String, String> attrs,
    String context,
    long revision,
    Map<String, String> extra,
    long load,
    boolean guarded,
    boolean revisioned,
    long ticket,
    long afterTicket) {

  /** The field of {@link #extra} that holds the date of the filing. It is no evidence. */
  public static final String DATE = "date";

  /** The ticket of a withdrawal that only a higher revision undoes. */
  public static final long LAST_TICKET = Long.MAX_VALUE;

  private static final int MAX_FEED_LENGTH = 128;
  private static final String PLACEHOLDER_NAME = "(quarantined)";

  /** Mentions of different types never share an entity. */
  public enum Type {
    PERSON,
    COMPANY;

    /** The word used in files and in the API. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Mention {
    attrs = Attributes.of(attrs);
    extra = Attributes.of(extra);
  }

  /** One that is of no load. */
  public Mention(
      String id,
      String doc,
      Type type,
      String name,
      Map<String, String> attrs,
      String context,
      long revision,
      Map<String, String> extra) {
    this(id, doc, type, name, attrs, context, revision, extra, 0, false, false, 0, 0);
  }

  /** A first revision with no unknown fields. */
  public Mention(
      String id, String doc, Type type, String name, Map<String, String> attrs, String context) {
    this(id, doc, type, name, attrs, context, 0, Map.of());
  }

  /**
   * What is resolved in place of a mention whose text must not be read. It is evidence of nothing.
   * No client can send one, since its id is empty.
   */
  public static Mention placeholder(Type type) {
    return new Mention("", null, type, PLACEHOLDER_NAME, Map.of(), null);
  }

  /**
   * What the ingest log holds for an erasure. It takes the path of a mention with that id. No
   * client can send one as a mention, since its name is empty.
   */
  public static Mention tombstone(String id) {
    return new Mention(id, null, Type.PERSON, "", Map.of(), null);
  }

  /**
   * What the ingest log holds for a withdrawal: a revision without a body. It takes the id out
   * until a higher revision comes, or a body with a higher ticket or load.
   */
  public static Mention withdrawal(String id, long revision, long ticket) {
    return new Mention(id, null, Type.PERSON, "", Map.of(), null, revision, Map.of())
        .withTicket(ticket);
  }

  public Mention withTicket(long number) {
    return new Mention(
        id,
        doc,
        type,
        name,
        attrs,
        context,
        revision,
        extra,
        load,
        guarded,
        revisioned,
        number,
        afterTicket);
  }

  public Mention withAfterTicket(long number) {
    return new Mention(
        id,
        doc,
        type,
        name,
        attrs,
        context,
        revision,
        extra,
        load,
        guarded,
        revisioned,
        ticket,
        number);
  }

  /** Without one of its further fields. */
  public Mention without(String field) {
    if (!extra.containsKey(field)) {
      return this;
    }
    Map<String, String> others = new HashMap<>(extra);
    others.remove(field);
    return withExtra(others);
  }

  public Mention withExtra(Map<String, String> others) {
    return new Mention(
        id,
        doc,
        type,
        name,
        attrs,
        context,
        revision,
        others,
        load,
        guarded,
        revisioned,
        ticket,
        afterTicket);
  }

  /** As a row of a load that replaces whatever its ids named; or with 0, of no load. */
  public Mention inLoad(long number) {
    return inLoad(number, /* isGuarded= */ false);
  }

  public Mention inLoad(long number, boolean isGuarded) {
    return inLoad(number, isGuarded, /* isRevisioned= */ false);
  }

  public Mention inLoad(long number, boolean isGuarded, boolean isRevisioned) {
    return number == load
            && isGuarded == guarded
            && isRevisioned == revisioned
            && ticket == 0
            && afterTicket == 0
        ? this
        : new Mention(
            id,
            doc,
            type,
            name,
            attrs,
            context,
            revision,
            extra,
            number,
            isGuarded,
            isRevisioned,
            0,
            0);
  }

  public Mention withIds(String otherId, String otherDoc) {
    return new Mention(
        otherId,
        otherDoc,
        type,
        name,
        attrs,
        context,
        revision,
        extra,
        load,
        guarded,
        revisioned,
        ticket,
        afterTicket);
  }

  /** What its id has before a colon, as a {@link Source} puts it there. Or else "". */
  public String feed() {
    return feedOf(id);
  }

  public static String feedOf(String id) {
    int colon = id.indexOf(':');
    return colon < 0 || colon > MAX_FEED_LENGTH ? "" : id.substring(0, colon);
  }

  /** Whether its id has a source's name, and the id of its filing lacks that. */
  public boolean isInSharedFiling() {
    String feed = feed();
    return !feed.isEmpty() && hasFiling() && !doc.startsWith(feed + ":");
  }

  public boolean isTombstone() {
    return name.isEmpty() && ticket == 0;
  }

  public boolean isWithdrawal() {
    return name.isEmpty() && ticket != 0;
  }

  /** The same for the binary form, without decoding it. */
  public static boolean isTombstone(ByteReader in) {
    int flags = in.skipBytes().count();
    in.signed();
    return in.count() == 0 && (flags & 64) == 0;
  }

  /** Whether the binary form is that of neither a tombstone nor a withdrawal. */
  public static boolean hasBody(ByteReader in) {
    in.skipBytes().count();
    in.signed();
    return in.count() != 0;
  }

  public boolean isPlaceholder() {
    return id.isEmpty() && name.equals(PLACEHOLDER_NAME);
  }

  /** Writes the binary form, which is the same for equal mentions. The id comes first. */
  public void writeTo(ByteWriter out) {
    int optional =
        (doc == null ? 0 : 2)
            | (context == null ? 0 : 4)
            | (load == 0 ? 0 : 8)
            | (ticket == 0 ? 0 : 64)
            | (afterTicket == 0 ? 0 : 128);
    out.string(id).varint(type.ordinal() | optional | (guarded ? 16 : 0) | (revisioned ? 32 : 0));
    out.signed(revision).string(name);
    if (doc != null) {
      out.string(doc);
    }
    Attributes.of(attrs).writeTo(out);
    if (context != null) {
      out.string(context);
    }
    Attributes.of(extra).writeTo(out);
    if (load != 0) {
      out.varint(load);
    }
    if (ticket != 0) {
      out.varint(ticket);
    }
    if (afterTicket != 0) {
      out.varint(afterTicket);
    }
  }

  public static Mention readFrom(ByteReader in) {
    String id = in.string();
    int flags = in.count();
    long revision = in.signed();
    String name = in.string();
    String doc = (flags & 2) == 0 ? null : in.string();
    Map<String, String> attrs = Attributes.readFrom(in);
    String context = (flags & 4) == 0 ? null : in.string();
    Type type = (flags & 1) == 0 ? Type.PERSON : Type.COMPANY;
    Map<String, String> extra = Attributes.readFrom(in);
    long load = (flags & 8) == 0 ? 0 : in.varint();
    return new Mention(
        id,
        doc,
        type,
        name,
        attrs,
        context,
        revision,
        extra,
        load,
        (flags & 16) != 0,
        (flags & 32) != 0,
        (flags & 64) == 0 ? 0 : in.varint(),
        (flags & 128) == 0 ? 0 : in.varint());
  }

  /** The type in the binary form, without decoding the rest. */
  public static Type typeOf(ByteReader in) {
    return (in.skipBytes().count() & 1) == 0 ? Type.PERSON : Type.COMPANY;
  }

  /** The revision in the binary form, without decoding the rest. */
  public static long revisionOf(ByteReader in) {
    in.skipBytes().count();
    return in.signed();
  }

  /** The id, type and name in the binary form, as a mention that has nothing else. */
  public static Mention readHead(ByteReader in) {
    String id = in.string();
    Type type = (in.count() & 1) == 0 ? Type.PERSON : Type.COMPANY;
    in.signed();
    return new Mention(id, null, type, in.string(), Map.of(), null);
  }

  /** Whether {@code doc} names a filing, which a word such as NULL does not. */
  public boolean hasFiling() {
    return doc != null && !MissingValues.isMissing(doc);
  }

  /** Whether a further field is the filing's date. A database may export "DATE". */
  public static boolean isDateField(String field) {
    return field.strip().equalsIgnoreCase(DATE);
  }

  /** The filing's date as JSON, or null. */
  public String dateJson() {
    String exact = extra.get(DATE);
    return exact != null || extra.isEmpty()
        ? exact
        : extra.keySet().stream()
            .filter(Mention::isDateField)
            .sorted()
            .findFirst()
            .map(extra::get)
            .orElse(null);
  }
}
