package coref.inference.schema;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.Map;

/**
 * A row of {@link InferenceTables#ERASED}.
 *
 * @param nameHash {@link PartyId#nameHash}, by which a party of a filing stays erased when a
 *     correction moves it to another place; or else {@link PartyId#UNKNOWN_NAME}
 */
public record ErasedId(String id, int nameHash) {
  public static ErasedId at(RowReader rows, long handle) {
    return fromRow(rows.get(InferenceTables.ERASED, handle));
  }

  /** With the hash of this body's name, if the id has none yet and may be that of a party. */
  public ErasedId named(Mention body) {
    return body == null || nameHash != PartyId.UNKNOWN_NAME
        ? this
        : PartyId.parse(id)
            .map(party -> new ErasedId(id, PartyId.nameHash(party.filing(), body.name())))
            .orElse(this);
  }

  /** The tombstone that restores it. Its revision carries the hash, plus one. */
  public Mention toTombstone() {
    return new Mention(id, null, Mention.Type.PERSON, "", Map.of(), null, nameHash + 1L, Map.of());
  }

  public static ErasedId ofTombstone(Mention tombstone) {
    return new ErasedId(tombstone.id(), (int) tombstone.revision() - 1);
  }

  public byte[] toRow() {
    ByteWriter out = new ByteWriter().string(id);
    return (nameHash == PartyId.UNKNOWN_NAME ? out : out.varint(nameHash)).toBytes();
  }

  public static ErasedId fromRow(byte[] row) {
    ByteReader in = new ByteReader(row);
    return new ErasedId(in.string(), in.hasMore() ? in.count() : PartyId.UNKNOWN_NAME);
  }
}
