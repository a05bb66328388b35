package coref.client.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.FileBackedOutputStream;
import com.google.common.primitives.Ints;
import coref.client.CorefClient;
import coref.client.HeldSnapshot;
import coref.client.ParallelTasks;
import coref.client.TableLoad;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Some of the mentions that a source has in one snapshot, kept on disk until they are withdrawn.
 */
public final class SourceSelection implements Closeable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MIN_STREAMS = 4;
  private static final int MAX_STREAMS = 16;

  private final CorefClient client;
  private final FileBackedOutputStream lines = new FileBackedOutputStream(8 << 20);
  private long ofSource;
  private long selected;

  private SourceSelection(CorefClient client) {
    this.client = client;
  }

  /**
   * Chooses among the mentions of the snapshot.
   *
   * @param before a ticket, or 0. Mentions that came after it are left out
   * @param isSelected is given each id, by several threads
   */
  public static SourceSelection of(
      String source,
      long before,
      Predicate<String> isSelected,
      CorefClient client,
      HeldSnapshot snapshot)
      throws IOException, InterruptedException {
    SourceSelection selection = new SourceSelection(client);
    try (ParallelTasks streams = new ParallelTasks(streamsFor(snapshot))) {
      int parts = snapshot.streamsPerSlice(1);
      for (int part : acrossShards(parts)) {
        String path =
            "/v1/snapshots/%d/ids?source=%s%s&part=%d&parts=%d"
                .formatted(
                    snapshot.epoch(),
                    CorefClient.encode(source),
                    before == 0 ? "" : "&before=" + before,
                    part,
                    parts);
        streams.start(() -> selection.read(path, isSelected));
      }
      streams.awaitAll();
      return selection;
    } catch (IOException | InterruptedException | RuntimeException e) {
      selection.close();
      throw e;
    }
  }

  private static int streamsFor(HeldSnapshot snapshot) {
    return Ints.constrainToRange(
        snapshot.figures().path("shards").asInt(), MIN_STREAMS, MAX_STREAMS);
  }

  /** Neighbouring parts lie on one shard, so in their order all streams would wait for one node. */
  private static List<Integer> acrossShards(int parts) {
    return IntStream.range(0, parts)
        .boxed()
        .sorted(Comparator.comparing(Integer::reverse, Integer::compareUnsigned))
        .toList();
  }

  private void read(String path, Predicate<String> isSelected)
      throws IOException, InterruptedException {
    Iterator<String> listed = client.lines(path).iterator();
    StringBuilder chosen = new StringBuilder();
    int all = 0;
    int count = 0;
    for (; listed.hasNext(); all++) {
      String line = listed.next();
      if (isSelected.test(JSON.readTree(line).required("id").textValue())) {
        chosen.append(line).append('\n');
        count++;
      }
    }
    synchronized (this) {
      lines.write(chosen.toString().getBytes(UTF_8));
      ofSource += all;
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
  public void withdraw(TableLoad load) throws IOException, InterruptedException {
    try (BufferedReader in = lines.asByteSource().asCharSource(UTF_8).openBufferedStream()) {
      var unused = new BulkRemoval(client).withdrawLines(in.lines().iterator(), load);
    }
  }

  @Override
  public void close() throws IOException {
    lines.reset();
  }
}
