package coref.replication.replicas;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * How far a node's folder matches its orders, for the status and for a drain.
 *
 * @param planVersion that of its orders, or -1 if it has none that it trusts
 * @param epoch the newest snapshot that they cover
 * @param lacking how many wanted files it has not verified
 * @param unwanted how many files it holds that it has yet to hand over or delete
 */
public record FolderSummary(long planVersion, long epoch, long lacking, long unwanted) {
  public static final FolderSummary UNKNOWN = new FolderSummary(-1, -1, 0, 0);

  ByteWriter writeTo(ByteWriter out) {
    return out.signed(planVersion).signed(epoch).varint(lacking).varint(unwanted);
  }

  static FolderSummary read(ByteReader in) {
    return new FolderSummary(in.signed(), in.signed(), in.varint(), in.varint());
  }
}
