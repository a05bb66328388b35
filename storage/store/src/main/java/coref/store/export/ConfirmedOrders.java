package coref.store.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.common.BadInputException;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.tuning.Tuning;
import coref.store.Orders;
import coref.store.log.LogEntry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The lines of an export's {@value #FILE}: what the service had confirmed when the export began,
 * whether or not the exported snapshot has it yet. A restore applies them on top of that.
 *
 * <pre>
 * {"erased":MENTION}
 * {"revoked":DECISION,"ticket":N,"time":MILLISECONDS}
 * {"tuning":BASE64}
 * </pre>
 */
public final class ConfirmedOrders {
  public static final String FILE = "orders.ndjson";

  private final Set<String> erased = new TreeSet<>();
  private final Set<DecisionEvent> revocations = new LinkedHashSet<>();
  private Optional<Tuning> tuning = Optional.empty();

  public static List<JsonNode> linesOf(Orders orders) {
    List<JsonNode> lines = new ArrayList<>();
    orders.erasures().forEach(id -> lines.add(line().put("erased", id)));
    orders.decisions().stream()
        .filter(DecisionEvent::revokes)
        .distinct()
        .map(
            it ->
                line()
                    .put("revoked", it.decision().id())
                    .put("ticket", it.attribution().ticket())
                    .put("time", it.attribution().time()))
        .forEach(lines::add);
    return lines;
  }

  public static JsonNode lineOf(Tuning wanted) {
    return line().put("tuning", wanted.toText());
  }

  private static ObjectNode line() {
    return ExportFolder.JSON.createObjectNode();
  }

  /** Throws {@link BadInputException} at a line that is none of those. */
  public void add(byte[] lines) throws IOException {
    for (var reader = ExportFolder.lines(new ByteArrayInputStream(lines)); reader.next(); ) {
      add(DecisionJson.parse(reader.bytes()));
    }
  }

  private void add(JsonNode line) {
    Optional<Decision> revoked = Decision.withId(line.path("revoked").asText());
    if (line.has("erased")) {
      erased.add(MentionJson.checkId(line.path("erased").textValue()));
    } else if (revoked.isPresent() && line.path("ticket").asLong() > 0) {
      var by =
          new DecisionEvent.Attribution(
              line.path("ticket").asLong(), line.path("time").asLong(), "", "");
      revocations.add(new DecisionEvent(revoked.get(), /* revokes= */ true, by));
    } else {
      try {
        tuning = Optional.of(Tuning.fromText(line.path("tuning").asText()));
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new BadInputException("a line is not as GET /v1/orders gives it");
      }
    }
  }

  /**
   * Leaves out the revocations of these decisions. An export has no ticket of a revocation, so each
   * would pass for a newer one, and hide its author.
   */
  public void dropRevocationsOf(Set<String> decisionIds) {
    revocations.removeIf(it -> decisionIds.contains(it.decision().id()));
  }

  /** An erasure deletes the decisions on its mention, so their revocations are left out. */
  public List<LogEntry> entries() {
    return Stream.concat(
            LogEntry.of(erased.stream().map(Mention::tombstone).toList()).stream(),
            revocations.stream()
                .filter(it -> Collections.disjoint(erased, it.decision().mentions()))
                .map(LogEntry::of))
        .toList();
  }

  public long lastTicket() {
    return revocations.stream().mapToLong(it -> it.attribution().ticket()).max().orElse(0);
  }

  public Optional<Tuning> tuning() {
    return tuning;
  }
}
