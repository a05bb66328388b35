package coref.replication.patches;

import coref.store.FileIdentity;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Watches a file that BookKeeper appends to. After a cut it writes on at its old position, so the
 * length shows nothing. But the bytes that were the last at the check before are gone.
 */
public final class GrowingFile {
  /** More than the zeros with which a journal pads a write. */
  private static final int TAIL_BYTES = 2048;

  private final Path path;
  private final FileIdentity identity;
  private long tailAt;
  private byte[] tail = {};

  /** BookKeeper may write the header again. */
  public GrowingFile(Path path, int headerBytes) {
    this.path = path;
    this.identity = new FileIdentity(path);
    this.tailAt = headerBytes;
  }

  /**
   * Whether it has been neither deleted, replaced nor cut.
   *
   * @param written up to where its bytes are final
   */
  public boolean isIntact(long written) {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long end = Math.max(tailAt + tail.length, Math.min(written, file.length()));
      long nextAt = Math.max(tailAt, end - TAIL_BYTES);
      byte[] next = read(file, nextAt, (int) (end - nextAt)); // First, or a cut could slip between.
      if (!Arrays.equals(tail, read(file, tailAt, tail.length))) {
        return false;
      }
      tailAt = nextAt;
      tail = next;
      return identity.isInPlace();
    } catch (IOException goneOrCut) {
      return false;
    }
  }

  private static byte[] read(RandomAccessFile file, long at, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(at);
    file.readFully(bytes);
    return bytes;
  }
}
