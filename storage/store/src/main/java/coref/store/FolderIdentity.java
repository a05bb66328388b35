package coref.store;

import coref.dataflow.codec.Hashes;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Set;

/**
 * Tells folders from their copies, even under the same path, by what a copy does not take along.
 */
public final class FolderIdentity {
  private static final Path MACHINE_ID = Path.of("/etc/machine-id");

  /** The folders on which a service runs now. */
  public interface Source {
    /** The identities of one or more of them. */
    Set<Long> read() throws IOException;

    /** Whether they are known to be no copy from after that time, in milliseconds since 1970. */
    boolean existedAt(long time) throws IOException;
  }

  /** The one folder of {@code coref serve}. */
  public record LocalFolder(Path folder) implements Source {
    @Override
    public Set<Long> read() throws IOException {
      return Set.of(of(folder, folder.resolve("epochs")));
    }

    @Override
    public boolean existedAt(long time) throws IOException {
      return hasFileUnchangedSince(folder, time);
    }
  }

  private FolderIdentity() {}

  /** It goes by the inodes' change times, which no copy can preserve. */
  public static boolean hasFileUnchangedSince(Path folder, long time) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, Files::isRegularFile)) {
      for (Path file : files) {
        if (((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis() <= time) {
          return true;
        }
      }
    }
    return false;
  }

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
