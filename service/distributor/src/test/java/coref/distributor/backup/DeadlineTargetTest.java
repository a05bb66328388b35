package coref.distributor.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.backup.BackupTarget;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class DeadlineTargetTest {
  private final Semaphore mount = new Semaphore(0);

  @AfterEach
  void mendTheMount() {
    mount.release(100);
  }

  /** Only the file "opens" can be opened, and nothing else ever returns. */
  private BackupTarget hung() {
    InputStream silent =
        new InputStream() {
          @Override
          public int read() {
            mount.acquireUninterruptibly();
            return -1;
          }
        };
    Object target =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {BackupTarget.class},
            (proxy, method, arguments) -> {
              if (!arguments[0].equals("opens")) {
                mount.acquireUninterruptibly();
              }
              return silent;
            });
    return new DeadlineTarget((BackupTarget) target, Duration.ofMillis(50));
  }

  @Test
  void everyCallToATargetThatHangsFails() {
    BackupTarget target = hung();
    assertThatIOException().isThrownBy(() -> target.read("file"));
    assertThatIOException().isThrownBy(() -> target.read("opens"));
    assertThatIOException().isThrownBy(() -> target.list("", (name, bytes) -> true));
    assertThatIOException().isThrownBy(() -> target.put("file", new byte[1]));
    assertThatIOException().isThrownBy(() -> target.put("file", Path.of("file")));
    assertThatIOException().isThrownBy(() -> target.putFirst("file", new byte[1]));
    assertThatIOException().isThrownBy(() -> target.delete(List.of("file")));
  }

  @Test
  void aSoundTargetGivesItsBytesAndItsErrors(@TempDir Path folder) throws IOException {
    BackupTarget target =
        new DeadlineTarget(BackupTarget.at(folder.toString()), Duration.ofMinutes(1));
    byte[] bytes = new byte[1_000_001];
    new Random(1).nextBytes(bytes);
    target.put("file", bytes);
    assertThat(target.read("file")).isEqualTo(bytes);
    assertThatThrownBy(() -> target.read("other")).isInstanceOf(NoSuchFileException.class);
  }
}
