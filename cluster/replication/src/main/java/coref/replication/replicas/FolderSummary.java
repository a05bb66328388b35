package coref.replication.replicas;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.List;

/**
 * How far a node's folder matches its orders, for the status and for a drain.
 *
 * @param planVersion that of its orders, or -1 if it has none that it trusts, or has not lately
 *     compared its folder with them
 * @param epoch the newest snapshot that they cover
 * @param lacking how many wanted files it has not verified
 * @param unwanted how many files it holds that it has yet to hand over or delete
 * @param problems what an operator should know of its disk, in sentences
 */
public record FolderSummary(
    long planVersion, long epoch, long lacking, long unwanted, List<String> problems) {
  public static final FolderSummary UNKNOWN = unknown(List.of());

  /** Of a folder none of whose copies may be counted. */
  public static FolderSummary unknown(List<String> problems) {
    return new FolderSummary(-1, -1, 0, 0, problems);
  }

  ByteWriter writeTo(ByteWriter out) {
    out.signed(planVersion).signed(epoch).varint(lacking).varint(unwanted);
    WireLists.write(out, problems, out::string);
    return out;
  }

  static FolderSummary read(ByteReader in) {
    return new FolderSummary(
        in.signed(),
        in.signed(),
        in.varint(),
        in.varint(),
        in.hasMore() ? WireLists.read(in, in::string) : List.of());
  }
}
