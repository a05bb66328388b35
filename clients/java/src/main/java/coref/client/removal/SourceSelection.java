package coref.client.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.FileBackedOutputStream;
import coref.client.Barrier;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.HeldSnapshot;
import coref.client.ParallelTasks;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/**
 * Some of the mentions that a source has in one snapshot, kept on disk until they are withdrawn.
 */
public final class SourceSelection implements Closeable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int PARALLEL_STREAMS = 8;

  private final CorefClient client;
  private final FileBackedOutputStream lines = new FileBackedOutputStream(8 << 20);
  private long ofSource;
  private long selected;

  private SourceSelection(CorefClient client) {
    this.client = client;
  }

  /**
   * Chooses among all that was acknowledged before the call.
   *
   * @param isSelected is given each id, by several threads
   */
  public static SourceSelection of(
      String source, Predicate<String> isSelected, CorefClient client, EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    Barrier.awaitHeld(client, failures);
    SourceSelection selection = new SourceSelection(client);
    try (HeldSnapshot snapshot = new HeldSnapshot(client, "latest");
        ParallelTasks streams = new ParallelTasks(PARALLEL_STREAMS)) {
      int parts = snapshot.streamsPerSlice(1);
      for (int part = 0; part < parts; part++) {
        String path =
            "/v1/snapshots/%d/ids?source=%s&part=%d&parts=%d"
                .formatted(snapshot.epoch(), CorefClient.encode(source), part, parts);
        streams.start(() -> selection.read(path, isSelected));
      }
      streams.awaitAll();
      return selection;
    } catch (IOException | InterruptedException | RuntimeException e) {
      selection.close();
      throw e;
    }
  }

  private void read(String path, Predicate<String> isSelected)
      throws IOException, InterruptedException {
    List<String> listed = client.lines(path);
    StringBuilder chosen = new StringBuilder();
    int count = 0;
    for (String line : listed) {
      if (isSelected.test(JSON.readTree(line).required("id").textValue())) {
        chosen.append(line).append('\n');
        count++;
      }
    }
    synchronized (this) {
      lines.write(chosen.toString().getBytes(UTF_8));
      ofSource += listed.size();
      selected += count;
    }
  }

  /** How many mentions the source has. */
  public synchronized long ofSource() {
    return ofSource;
  }

  public synchronized long size() {
    return selected;
  }

  /**
   * Returns once that is acknowledged. A mention stays if it has since been given a higher
   * revision, or was sent by a command with a higher ticket.
   */
  public void withdraw(long ticket) throws IOException, InterruptedException {
    try (BufferedReader in = lines.asByteSource().asCharSource(UTF_8).openBufferedStream()) {
      var unused = new BulkRemoval(client).withdrawLines(in.lines().iterator(), ticket);
    }
  }

  @Override
  public void close() throws IOException {
    lines.reset();
  }
}
