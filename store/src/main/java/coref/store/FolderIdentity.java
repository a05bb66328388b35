package coref.store;

import coref.dataflow.codec.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * Tells folders from their copies, even under the same path, by what a copy does not take along.
 */
public final class FolderIdentity {
  private static final Path MACHINE_ID = Path.of("/etc/machine-id");

  /** Gives the identities of one or more folders on which a service runs now. */
  public interface Source {
    Set<Long> read() throws IOException;
  }

  private FolderIdentity() {}

  /**
   * A hash of the folders' inode numbers, and of the machine's id if it has one. The device's
   * number and the host's name are left out, since a restart may change them.
   */
  public static long of(Path... folders) throws IOException {
    long identity = Files.isReadable(MACHINE_ID) ? Hashes.of(Files.readAllBytes(MACHINE_ID)) : 0;
    for (Path folder : folders) {
      identity = Hashes.of(identity, (Long) Files.getAttribute(folder, "unix:ino"));
    }
    return identity;
  }
}
