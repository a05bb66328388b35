package coref.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.client.CorefClient;
import coref.client.HeldSnapshot;
import coref.client.ParallelTasks;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOConsumer;

/**
 * Fetches the changes of mentions up to a snapshot, in streams that are short enough to be fetched
 * again if they break. Only a few are on the disk at a time.
 *
 * @param history that of the epoch {@code from}
 * @param scratch a folder for those few
 */
record ChangeDownload(
    CorefClient client, long from, String history, HeldSnapshot to, Path scratch) {
  private static final int CONCURRENT_STREAMS = 4;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The body is a line's last field, and no string can hold this text. */
  private static final String BODY = ",\"mention\":";

  /** One line of the answer. Its entities and its mention may be null. */
  record Change(String id, String kind, String entity, String was, Mention mention) {
    static Change parse(String line) throws IOException {
      int bodyAt = line.indexOf(BODY);
      JsonNode head = JSON.readTree(bodyAt < 0 ? line : line.substring(0, bodyAt) + "}");
      Mention mention = null;
      if (bodyAt >= 0) {
        byte[] body = line.substring(bodyAt + BODY.length(), line.length() - 1).getBytes(UTF_8);
        mention = MentionJson.parse(body, 0, body.length);
      }
      return new Change(
          head.path("id").asText(),
          head.path("kind").asText(),
          head.path("entity").textValue(),
          head.path("was").textValue(),
          mention);
    }
  }

  /** Those of one slice of the mentions. Several threads call the consumer. */
  void forEachOfMentions(int part, int parts, Consumer<Change> consumer) throws IOException {
    int streams = to.streamsPerSlice(parts);
    fetch(part * streams, streams, "&parts=" + parts * streams, consumer);
  }

  /** The same for one slice of the entities. */
  void forEachOfEntities(int part, int parts, Consumer<Change> consumer) throws IOException {
    int streams = to.streamsPerSlice(parts);
    fetch(
        0,
        streams,
        "&parts=" + streams + "&entity_part=" + part + "&entity_parts=" + parts,
        consumer);
  }

  private void fetch(int first, int count, String slicing, Consumer<Change> consumer)
      throws IOException {
    String path =
        "/v1/changes/mentions?from="
            + from
            + "&to="
            + to.epoch()
            + "&history="
            + CorefClient.encode(history)
            + slicing;
    try (ParallelTasks streams = new ParallelTasks(CONCURRENT_STREAMS)) {
      for (int stream = first; stream < first + count; stream++) {
        int part = stream;
        streams.start(
            () ->
                fetch(
                    path + "&part=" + part,
                    scratch.resolve("changes-" + part),
                    line -> consumer.accept(Change.parse(line))));
      }
      streams.awaitAll();
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  /** The lines of any other stream. */
  void forEachLine(String path, IOConsumer<String> consumer) throws IOException {
    try {
      fetch(path, scratch.resolve("lines"), consumer);
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  private static IOException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new IOException("The export was interrupted.", cause);
  }

  private void fetch(String path, Path file, IOConsumer<String> consumer)
      throws IOException, InterruptedException {
    client.download(path, file);
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      for (String line; (line = lines.readLine()) != null; ) {
        consumer.accept(line);
      }
    }
    Files.delete(file);
  }
}
