package coref.replication.replicas.folder;

import coref.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Where a {@link FollowedHistory} is kept. Its {@code toString} names it for the operator. */
public interface HistoryFile {
  /** Absent if it was never written, or is damaged. */
  Optional<String> read() throws IOException;

  /** Replaces the text atomically and durably. */
  void write(String text) throws IOException;

  static HistoryFile at(Path path) {
    return new HistoryFile() {
      @Override
      public Optional<String> read() throws IOException {
        return DurableFiles.readChecked(path);
      }

      @Override
      public void write(String text) throws IOException {
        DurableFiles.replaceChecked(path, text);
      }

      @Override
      public String toString() {
        return path.toString();
      }
    };
  }
}
