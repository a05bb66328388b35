package coref.server.gateway;

import coref.store.backup.BackupTarget;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A folder that passes for S3, and in which one chosen request is cut off. */
public final class FaultyTarget implements BackupTarget {
  private static final AtomicInteger REQUESTS_UNTIL_FAULT = new AtomicInteger();
  private static volatile boolean afterItsEffect;

  private final String folder;

  /** The service finds it in place of the real one. */
  public static final class Provider implements BackupTarget.S3Provider {
    @Override
    public BackupTarget open(String bucket, String prefix) {
      return new FaultyTarget("/" + prefix);
    }
  }

  private FaultyTarget(String folder) {
    this.folder = folder;
  }

  static String addressOf(Path folder) {
    return "s3://faulty" + folder;
  }

  /**
   * A listing that is cut off is empty, and gives no error.
   *
   * @param request counted from 1, or 0 for none
   * @param takesEffect whether a write is carried out before it fails
   */
  static void cutOff(int request, boolean takesEffect) {
    afterItsEffect = takesEffect;
    REQUESTS_UNTIL_FAULT.set(request);
  }

  private static boolean isCutOff() {
    return REQUESTS_UNTIL_FAULT.decrementAndGet() == 0;
  }

  private interface Write {
    void to(BackupTarget target) throws IOException;
  }

  private void write(Write write) throws IOException {
    boolean fails = isCutOff();
    if (!fails || afterItsEffect) {
      write.to(BackupTarget.at(folder));
    }
    if (fails) {
      throw new IOException("cut off");
    }
  }

  @Override
  public void put(String name, Path file) throws IOException {
    write(target -> target.put(name, file));
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    write(target -> target.put(name, bytes));
  }

  @Override
  public void putFirst(String name, byte[] bytes) throws IOException {
    write(target -> target.putFirst(name, bytes));
  }

  @Override
  public void delete(List<String> names) throws IOException {
    write(target -> target.delete(names));
  }

  @Override
  public InputStream get(String name) throws IOException {
    if (isCutOff()) {
      throw new IOException("cut off");
    }
    return BackupTarget.at(folder).get(name);
  }

  @Override
  public void list(String below, FileVisitor visitor) throws IOException {
    if (!isCutOff()) {
      BackupTarget.at(folder).list(below, visitor);
    }
  }
}
