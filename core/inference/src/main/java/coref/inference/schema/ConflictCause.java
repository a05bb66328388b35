package coref.inference.schema;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.Mention;
import java.util.Optional;

/**
 * What a conflict of an outdated revision first lost to. It follows the body in a row of {@link
 * InferenceTables#CONFLICTS}, and tells a sender whether the id was corrected since. It depends on
 * the order of arrival, so no export has it.
 *
 * @param winner the {@link BodyFingerprint} of the body that was resolved then
 * @param wasDisplaced whether the loser had been resolved until that winner came
 */
public record ConflictCause(long winner, boolean wasDisplaced) {
  /**
   * The further field of a conflict that is a copy of the resolved body. It says that its filing
   * was sent with other parties under the same revision. It has the {@link #otherLineOf} that line
   * if that is the resolved body's own, and otherwise {@link #OTHER_PARTY}.
   */
  public static final String OTHER_LINE = "_filing_sent_with_other_parties";

  /** In place of a hash, which would outlast that party's erasure. As JSON. */
  public static final String OTHER_PARTY = "true";

  /** The fingerprint of the line's party in the conflict's place, as JSON. */
  public static String otherLineOf(Mention party) {
    return otherLineOf(BodyFingerprint.of(party));
  }

  public static String otherLineOf(long fingerprint) {
    return '"' + Long.toHexString(fingerprint) + '"';
  }

  public byte[] appendTo(byte[] body) {
    ByteWriter row = new ByteWriter();
    row.raw(body, 0, body.length);
    return row.fixed64(winner).varint(wasDisplaced ? 1 : 0).toBytes();
  }

  /** Empty if the body lost to another of its own revision, or was restored from an export. */
  public static Optional<ConflictCause> in(byte[] row) {
    ByteReader in = new ByteReader(row);
    var unused = Mention.readFrom(in);
    return in.hasMore()
        ? Optional.of(new ConflictCause(in.fixed64(), in.varint() == 1))
        : Optional.empty();
  }
}
