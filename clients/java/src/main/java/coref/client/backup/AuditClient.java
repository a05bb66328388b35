package coref.client.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.store.export.ConfirmedOrders;
import coref.store.export.ExportFolder;
import coref.store.restore.StagedChunk;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reads the audit trail, and carries it from one service to another in an export. */
public record AuditClient(CorefClient client) {

  private static final String PATH = "/v1/audit";
  private static final int UPLOAD_CHARS = 1 << 20;

  /** Takes one entry of the trail. */
  public interface Sink {
    void accept(JsonNode entry) throws IOException;
  }

  /** Gives the entries that pass the filters, which are the API's parameters, the oldest first. */
  public void read(Map<String, String> filters, String from, Sink sink)
      throws IOException, InterruptedException {
    StringBuilder query = new StringBuilder(PATH + "?limit=10000");
    filters.forEach((name, value) -> query.append('&' + name + '=' + CorefClient.encode(value)));
    readPages(query + "&", from, "entries", sink);
  }

  private void readPages(String query, String from, String field, Sink sink)
      throws IOException, InterruptedException {
    long end = Long.MAX_VALUE;
    for (String cursor = from; cursor != null; ) {
      JsonNode page = client.get(query + "cursor=" + CorefClient.encode(cursor), field);
      for (JsonNode entry : page.path(field)) {
        sink.accept(entry);
      }
      // Searches may be logged faster than pages are read, so it stops where the trail first ended.
      end = Math.min(end, page.path("end").asLong(end));
      cursor = page.path("next").asLong() < end ? page.path("next").textValue() : null;
    }
  }

  /** Writes the orders that the trail keeps into an export's folder, with or without the trail. */
  void exportTo(Path folder, boolean withTrail) throws IOException, InterruptedException {
    if (withTrail) {
      save(PATH + "?limit=10000&", "entries", folder.resolve(ExportFolder.AUDIT_TRAIL));
    }
    save("/v1/orders?", "orders", folder.resolve(ConfirmedOrders.FILE));
  }

  /** Writes no file if the list is empty, the token may not read it, or the service has none. */
  private void save(String query, String field, Path file)
      throws IOException, InterruptedException {
    try (Writer out = Files.newBufferedWriter(file, UTF_8)) {
      readPages(query, "0", field, entry -> out.write(entry + "\n"));
    } catch (ErrorResponseException e) {
      if ((!e.is(403) && !e.is(404)) || Files.size(file) > 0) {
        throw e;
      }
    }
    if (Files.size(file) == 0) {
      Files.delete(file);
    }
  }

  /** Whether the service has the last entry of this trail, if there is one. */
  boolean hasEndOf(Path file) throws IOException, InterruptedException {
    if (!Files.exists(file)) {
      return true;
    }
    JsonNode last = null;
    try (MappingIterator<JsonNode> entries = entriesOf(file)) {
      while (entries.hasNextValue()) {
        last = entries.nextValue();
      }
    }
    if (last == null) {
      return true;
    }
    JsonNode id = last.path("id");
    AtomicBoolean found = new AtomicBoolean();
    read(Map.of(), "0", entry -> found.compareAndSet(false, entry.path("id").equals(id)));
    return found.get();
  }

  private static MappingIterator<JsonNode> entriesOf(Path file) throws IOException {
    return new ObjectMapper().readerFor(JsonNode.class).readValues(file.toFile());
  }

  /** Skips the entries that the service has: they may have been imported before. */
  void upload(Path file, SliceUploader.Uploader uploader) throws IOException, InterruptedException {
    if (!Files.exists(file)) {
      return;
    }
    Set<String> present = new HashSet<>();
    read(Map.of(), "0", entry -> present.add(entry.path("id").asText()));
    StringBuilder lines = new StringBuilder();
    try (MappingIterator<JsonNode> entries = entriesOf(file)) {
      while (entries.hasNextValue()) {
        JsonNode entry = entries.nextValue();
        if (!present.contains(entry.path("id").asText())) {
          lines.append(entry).append('\n');
        }
        if (lines.length() >= UPLOAD_CHARS || (!entries.hasNextValue() && !lines.isEmpty())) {
          uploader.upload(StagedChunk.TRAIL, lines.toString().getBytes(UTF_8));
          lines.setLength(0);
        }
      }
    }
  }
}
