package coref.replication.replicas;

import coref.config.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What a node's folder of replicas can be asked. Each call blocks, and has a deadline. */
public interface ReplicaPeer {
  /** The most bytes of a file that one call carries. */
  int CHUNK_BYTES = 512 << 10;

  /** The largest file that is relayed. */
  int MAX_RELAYED_BYTES = 8 << 20;

  /**
   * Takes the next chunk of a new file. With the last one, it checks the file and syncs it.
   *
   * @param upload a random number that is the same for all chunks of one try
   */
  void write(BlobFile file, long upload, long offset, byte[] chunk) throws IOException;

  /** Takes a new file that another process of the same node has written, without copying it. */
  void link(BlobFile file, Path written) throws IOException;

  /** Reads a chunk, unchecked. It is shorter at the file's end, and absent if the file is. */
  Optional<byte[]> read(long id, long offset, int length) throws IOException;

  /** Reads a chunk of a small file that many nodes want, which this node fetches only once. */
  byte[] relay(BlobFile file, List<NodeAddress> sources, long offset) throws IOException;

  /** Those of the files of which it has a copy, in whatever state. */
  List<Long> holding(List<Long> ids) throws IOException;

  /** Those of the files that it has found intact, and that look unchanged. It reads none. */
  List<Long> verified(List<BlobFile> files) throws IOException;

  /** Reads each of its copies of these files now. One that is found damaged gets repaired. */
  List<CopyState> inspect(List<BlobFile> files) throws IOException;

  /**
   * Those of the files that it owns under exactly this plan, and has just read and found intact. It
   * keeps them until they are garbage, or until the owners of a later plan vouch for them in turn.
   */
  List<Long> vouch(PlanStamp stamp, List<Long> ids) throws IOException;

  /** Takes the distributor's orders, unless they come from another history than its disk's. */
  ReplicaReport follow(ReplicaOrders orders) throws IOException;

  /** Its files that were written for epochs after this one. */
  List<Long> listAfter(long epoch) throws IOException;

  /** Deletes files that the distributor of this term will never publish. */
  void discard(long term, List<Long> ids) throws IOException;

  FolderSummary summary() throws IOException;
}
