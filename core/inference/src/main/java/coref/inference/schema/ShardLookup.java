package coref.inference.schema;

import coref.dataflow.RowReader;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;

/**
 * Reads one shard of a resolved corpus. Handles, entity ids and page ids are keys: ask the shard
 * that holds the key.
 *
 * <p>A mention's handle is the hash of its id, or the next free key if another id has that hash. An
 * erased mention keeps its handle, so a handle never changes.
 */
public record ShardLookup(RowReader rows, InferenceTables tables) {
  public ShardLookup(RowReader rows, ResolutionState resolution) {
    this(rows, InferenceTables.of(resolution.generation()));
  }

  /** A key on the shard that holds the mention with this id. */
  public static long keyOf(String mentionId) {
    return Sharding.key(Hashes.of(mentionId));
  }

  /** The handle that the id has, or would get. */
  public long handleOf(String mentionId) {
    for (long key = keyOf(mentionId); ; key = Sharding.colocatedKey(key, key + 1)) {
      String holder = idAt(key);
      if (holder == null || holder.equals(mentionId)) {
        return key;
      }
    }
  }

  /** The id that has this handle, whether its mention is stored, erased or withdrawn; or null. */
  public String idAt(long handle) {
    byte[] row = rows.get(InferenceTables.MENTIONS, handle);
    row = row == null ? rows.get(InferenceTables.ERASED, handle) : row;
    row = row == null ? rows.get(InferenceTables.WITHDRAWALS, handle) : row;
    return row == null ? null : idOf(row);
  }

  /** Whether a withdrawal keeps the id out. The pass that withdraws it says so after its search. */
  public boolean isWithdrawn(long handle) {
    byte[] row = rows.get(InferenceTables.WITHDRAWALS, handle);
    return row != null
        && rows.get(InferenceTables.MENTIONS, handle) == null
        && !Withdrawal.fromRow(row).parts().isEmpty();
  }

  /** The body that is resolved, or that would be if it were not withdrawn; or null. */
  public Mention bestBody(long handle) {
    Withdrawal withdrawal = Withdrawal.at(rows, handle);
    return withdrawal == null || withdrawal.body() == null ? mention(handle) : withdrawal.body();
  }

  public boolean isErased(long handle) {
    return rows.get(InferenceTables.ERASED, handle) != null;
  }

  /** The id in a row of mentions or of erased ids, without decoding the rest. */
  public static String idOf(byte[] row) {
    return new ByteReader(row).string();
  }

  /**
   * A row of {@link InferenceTables#MENTIONS}, {@link InferenceTables#SUPERSEDED} or {@link
   * InferenceTables#CONFLICTS}.
   */
  public static Mention mentionOf(byte[] row) {
    return row == null ? null : Mention.readFrom(new ByteReader(row));
  }

  /** The mention, or null. */
  public Mention mention(long handle) {
    return mentionOf(rows.get(InferenceTables.MENTIONS, handle));
  }

  /** What stages may read of a stored mention: itself, or a placeholder if it is quarantined. */
  public Mention effectiveMention(long handle) {
    return isQuarantined(handle) ? placeholder(handle) : mention(handle);
  }

  /** The {@linkplain Mention#placeholder placeholder} of a stored mention's type. */
  public Mention placeholder(long handle) {
    return Mention.placeholder(
        Mention.typeOf(new ByteReader(rows.get(InferenceTables.MENTIONS, handle))));
  }

  public boolean isQuarantined(long handle) {
    return rows.get(InferenceTables.QUARANTINE, handle) != null;
  }

  /** The mention's assignment, or null. */
  public Assignment assignment(long handle) {
    return Assignment.fromRow(rows.get(tables.assignments(), handle));
  }

  /** The entity's members, or null if it is retired or unknown. */
  public EntityMembers members(long entity) {
    byte[] row = rows.get(tables.entities(), entity);
    return row == null ? null : EntityMembers.readFrom(new ByteReader(row));
  }

  /**
   * The id that a retired one leads to, which may be retired in turn, or {@link EntityIds#NONE}. An
   * id that is ambiguous or leads nowhere gives itself, so that it is never drawn again.
   */
  public long successor(long entity) {
    byte[] row = rows.get(InferenceTables.REDIRECTS, entity);
    return row == null ? EntityIds.NONE : new ByteReader(row).fixed64();
  }

  /** The handles on a page. */
  public long[] page(long page) {
    return new ByteReader(rows.get(tables.pages(), page)).longs();
  }
}
