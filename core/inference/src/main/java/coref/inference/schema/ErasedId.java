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
 * @param fingerprint by which a party of a filing stays erased when the filing is corrected. Null
 *     for other mentions, and for erasures of versions before 0.4.0
 * @param revision of the body that the fingerprint was taken from
 */
public record ErasedId(String id, PartyFingerprint fingerprint, long revision) {
  private static final String FINGERPRINT = "fingerprint";

  public ErasedId(String id) {
    this(id, null, 0);
  }

  public static ErasedId at(RowReader rows, long handle) {
    return fromRow(rows.get(InferenceTables.ERASED, handle));
  }

  /** With the fingerprint of this body, if the id has none yet and may be that of a party. */
  public ErasedId named(Mention body) {
    return body == null || fingerprint != null
        ? this
        : PartyId.parse(id)
            .map(it -> new ErasedId(id, PartyFingerprint.of(it.filing(), body), body.revision()))
            .orElse(this);
  }

  /** The tombstone that restores it. */
  public Mention toTombstone() {
    Map<String, String> extra =
        fingerprint == null ? Map.of() : Map.of(FINGERPRINT, Integer.toString(fingerprint.bits()));
    return new Mention(id, null, Mention.Type.PERSON, "", Map.of(), null, revision, extra);
  }

  public static ErasedId ofTombstone(Mention tombstone) {
    String bits = tombstone.extra().get(FINGERPRINT);
    return bits == null
        ? new ErasedId(tombstone.id())
        : new ErasedId(
            tombstone.id(), new PartyFingerprint(Integer.parseInt(bits)), tombstone.revision());
  }

  public byte[] toRow() {
    ByteWriter out = new ByteWriter().string(id);
    return (fingerprint == null ? out : out.varint(fingerprint.bits()).signed(revision)).toBytes();
  }

  public static ErasedId fromRow(byte[] row) {
    ByteReader in = new ByteReader(row);
    String id = in.string();
    return in.hasMore()
        ? new ErasedId(id, new PartyFingerprint(in.count()), in.signed())
        : new ErasedId(id);
  }
}
