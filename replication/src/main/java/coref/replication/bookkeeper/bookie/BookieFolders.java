package coref.replication.bookkeeper.bookie;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a running bookie's folders have vanished. Writes to an open file succeed after it
 * has been deleted, so a bookie that went on would acknowledge entries that no disk has. A new
 * start makes the folders again, and refills them.
 */
final class BookieFolders {
  private static final Logger LOG = LoggerFactory.getLogger(BookieFolders.class);

  private static final List<String> OF_FILES = List.of("blobs", "incoming");

  /** Each gets its first file soon after a start, and is never empty again. */
  private static final List<String> OF_THE_LOG = List.of("journal/current", "ledgers/current");

  private final Path root;
  private final Set<String> hadFiles = new HashSet<>();

  BookieFolders(Path root) {
    this.root = root;
  }

  boolean areStillThere() {
    boolean there =
        OF_FILES.stream().noneMatch(this::isGone)
            && OF_THE_LOG.stream().noneMatch(name -> isGone(name) || wasEmptied(name));
    if (!there) {
      LOG.error("Files have vanished from {}. Restarting, to refill it", root);
    }
    return there;
  }

  private boolean isGone(String name) {
    return Files.notExists(root.resolve(name));
  }

  private boolean wasEmptied(String name) {
    String[] files = root.resolve(name).toFile().list();
    if (files != null && files.length > 0) {
      hadFiles.add(name);
    }
    return files != null && files.length == 0 && hadFiles.contains(name);
  }
}
