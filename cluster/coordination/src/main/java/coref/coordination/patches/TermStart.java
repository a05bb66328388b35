package coref.coordination.patches;

import coref.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * The file that says how far a voter's history went when it began its current term.
 *
 * <p>An election prefers a later term to a longer log, since whoever has begun a term has all that
 * was committed before. ZooKeeper keeps the term in a file of its own, so it would outlast a log
 * that is cut, emptied or put back from an older copy.
 */
record TermStart(Path file) {
  static TermStart in(Path folder) {
    return new TermStart(folder.resolve("termStart"));
  }

  /** Before ZooKeeper's own file gets that term. */
  void write(long term, long zxid) throws IOException {
    DurableFiles.replaceChecked(file, term + "\n" + zxid + "\n");
  }

  /**
   * The term that a disk with this last transaction may claim. If it lacks what its term began
   * with, it is as it was when it logged that transaction: an old disk, which the others allow for.
   */
  long supportedTerm(long claimed, long lastZxid) throws IOException {
    if (Files.notExists(file)) {
      return claimed; // An earlier release has begun that term.
    }
    List<Long> start =
        DurableFiles.readChecked(file).stream().flatMap(String::lines).map(Long::valueOf).toList();
    boolean isWhole = !start.isEmpty() && claimed <= start.get(0) && start.get(1) <= lastZxid;
    return isWhole ? claimed : ZxidUtils.getEpochFromZxid(lastZxid);
  }
}
