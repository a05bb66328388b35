package coref.query.index;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * What one epoch did to an entity.
 *
 * @param mentions how many it was created with, how many left it, or how many its new successor has
 * @param into where those that left went, a retired id's successor first, and then the largest
 *     share
 * @param mention the id of the one that was erased, or null for the other kinds
 */
public record EntityChange(
    long epoch, Kind kind, long entity, long mentions, List<Destination> into, String mention) {
  public EntityChange(long epoch, Kind kind, long entity, long mentions, List<Destination> into) {
    this(epoch, kind, entity, mentions, into, null);
  }

  public enum Kind {
    /** The id is new. */
    CREATED,
    /** The id is retired. */
    MERGED,
    /** The entity lost mentions, and lives on. */
    SPLIT,
    /** All of its mentions were erased. The id is retired, and leads nowhere. */
    ERASED,
    /** One of its mentions was erased. It may live on. */
    MENTION_ERASED,
    /** The id is retired. It now leads to another entity, or nowhere. */
    REDIRECTED,
    /** The id is retired, and now has these candidates. */
    AMBIGUOUS,
    /** The id was retired, and an entity shows it again. */
    RESTORED;

    /** The kind in whose list it is stored. */
    public Kind list() {
      return this == AMBIGUOUS || this == RESTORED ? REDIRECTED : this;
    }

    /** The word used in the API. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** The place of its list among {@link #KINDS}. */
    public int code() {
      return KINDS.indexOf(list());
    }
  }

  /** This many mentions, which went to this entity. */
  public record Destination(long entity, long mentions) {}

  /** The kinds that have lists, in the order in which an epoch's changes are listed. */
  public static final List<Kind> KINDS =
      Arrays.stream(Kind.values()).filter(kind -> kind.list() == kind).toList();

  void writeTo(ByteWriter out) {
    out.varint(EntityIds.reverseBits(entity)).varint(mentions);
    if (kind == Kind.AMBIGUOUS) {
      out.varint(EntityIds.reverseBits(entity)).varint(0); // An empty share marks it.
    }
    into.forEach(share -> out.varint(EntityIds.reverseBits(share.entity)).varint(share.mentions));
    if (kind == Kind.MENTION_ERASED) {
      out.string(mention);
    }
  }

  public static EntityChange readFrom(long epoch, Kind kind, ByteReader in) {
    long entity = EntityIds.reverseBits(in.varint());
    long mentions = in.varint();
    List<Destination> into = new ArrayList<>(0);
    boolean hasShares = kind == Kind.MERGED || kind == Kind.SPLIT || kind == Kind.REDIRECTED;
    for (long left = hasShares ? mentions : 0; left > 0; ) {
      Destination share = new Destination(EntityIds.reverseBits(in.varint()), in.varint());
      into.add(share);
      left -= share.mentions;
    }
    if (kind == Kind.REDIRECTED && !into.isEmpty() && into.get(0).entity == entity) {
      return into.get(0).mentions == 0
          ? new EntityChange(epoch, Kind.AMBIGUOUS, entity, mentions, into.subList(1, into.size()))
          : new EntityChange(epoch, Kind.RESTORED, entity, mentions, into);
    }
    String mention = kind == Kind.MENTION_ERASED ? in.string() : null;
    return new EntityChange(epoch, kind, entity, mentions, into, mention);
  }
}
