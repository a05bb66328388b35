package coref.distributor.backup;

import com.google.common.collect.Lists;
import coref.store.backup.BackupTarget;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Tells of each answer of a target, since listing or deleting millions of files can take hours.
 *
 * @param onFiles takes the number of files that an answer was about
 */
record ProgressTarget(BackupTarget target, IntConsumer onFiles) implements BackupTarget {
  /** One request to S3. */
  private static final int FILES_PER_DELETE = 1000;

  @Override
  public void put(String name, Path file) throws IOException {
    target.put(name, file);
    onFiles.accept(1);
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    target.put(name, bytes);
    onFiles.accept(1);
  }

  @Override
  public void putFirst(String name, byte[] bytes) throws IOException {
    target.putFirst(name, bytes);
    onFiles.accept(1);
  }

  @Override
  public InputStream get(String name) throws IOException {
    InputStream opened = target.get(name);
    onFiles.accept(1);
    return opened;
  }

  @Override
  public void list(String folder, FileVisitor visitor) throws IOException {
    target.list(
        folder,
        (name, bytes) -> {
          onFiles.accept(1);
          return visitor.visit(name, bytes);
        });
  }

  @Override
  public void delete(List<String> names) throws IOException {
    for (List<String> some : Lists.partition(names, FILES_PER_DELETE)) {
      target.delete(some);
      onFiles.accept(some.size());
    }
  }
}
