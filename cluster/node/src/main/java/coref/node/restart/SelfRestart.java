package coref.node.restart;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.common.primitives.Longs;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import coref.common.BadInputException;
import coref.config.Release;
import coref.rpc.RpcServer.RpcHandler;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A supervisor's end of a {@link RollingRestart}. It stops as it does for SIGTERM, and then runs
 * its own command line again under the same pid. So it needs no service manager, and one that there
 * is notices nothing.
 */
public final class SelfRestart {
  private static final Path COMMAND_LINE = Path.of("/proc/self/cmdline");
  private static final Path OPEN_FILES = Path.of("/proc/self/fd");
  private static final int STANDARD_ERROR = 2;
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;

  /** Fails if the node could not start with its settings and certificates as they are now. */
  public interface StartCheck {
    void run() throws IOException;
  }

  private final byte[] run = Longs.toByteArray(new SecureRandom().nextLong());
  private final StartCheck check;
  private volatile boolean requested;
  private volatile boolean cancelled;

  public SelfRestart(StartCheck check) {
    this.check = check;
  }

  /**
   * Answers the calls of a {@link RemoteNodes}, and passes on all others.
   *
   * @param stop tells the supervisor to stop, without waiting for it
   */
  public RpcHandler before(RpcHandler others, Runnable stop) {
    return (call, payload) ->
        switch (call) {
          case RUN_ID -> completedFuture(run);
          case CHECK_RESTART ->
              supplyAsync(() -> obstacle(new String(payload, UTF_8)).getBytes(UTF_8));
          case RESTART -> {
            if (Arrays.equals(payload, run)) {
              requested = true;
              stop.run();
            }
            yield completedFuture(run);
          }
          default -> others.answer(call, payload);
        };
  }

  /** Empty if there is none. */
  private String obstacle(String callersRelease) {
    if (!callersRelease.equals(Release.VERSION)) {
      return "It runs coref %s, and this command is of %s. To upgrade, follow docs/upgrading.md."
          .formatted(Release.VERSION, callersRelease);
    }
    try {
      check.run();
      return Files.exists(COMMAND_LINE) ? "" : "Only on Linux can a node restart itself.";
    } catch (IOException | RuntimeException e) {
      return e instanceof BadInputException ? e.getMessage() : e + ".";
    }
  }

  /** For a node that is told to end. */
  public void cancel() {
    cancelled = true;
  }

  /** Call it once the node has stopped. It returns only if no restart is wanted. */
  public void executeIfRequested() throws IOException {
    if (!requested || cancelled) {
      return;
    }
    LoggerFactory.getLogger(SelfRestart.class)
        .info("Restarting, as `coref cluster restart` has asked");
    String line =
        Files.readString(COMMAND_LINE, Charset.forName(Native.getDefaultStringEncoding()));
    String[] arguments = line.substring(0, line.length() - 1).split("\0", -1);
    NativeLibrary libc = NativeLibrary.getInstance(Platform.C_LIBRARY_NAME);
    try (Stream<Path> open = Files.list(OPEN_FILES)) {
      open.map(file -> Integer.valueOf(file.getFileName().toString()))
          .filter(descriptor -> descriptor > STANDARD_ERROR)
          .forEach(
              descriptor ->
                  libc.getFunction("fcntl")
                      .invokeInt(new Object[] {descriptor, F_SETFD, FD_CLOEXEC}));
    }
    libc.getFunction("execvp").invokeInt(new Object[] {arguments[0], arguments});
    throw new IOException(
        "Could not run %s again (errno %d)".formatted(arguments[0], Native.getLastError()));
  }
}
