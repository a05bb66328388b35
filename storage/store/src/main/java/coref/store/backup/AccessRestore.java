package coref.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.mentions.Mention;
import coref.store.AccessStore.AuditRecord;
import coref.store.Orders;
import coref.store.log.LogEntry;
import coref.store.restore.ImportMark;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoredAccess;
import coref.store.restore.StagedChunk;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Takes the users, the audit trail, and the erasures and revocations out of a backup. */
public final class AccessRestore {
  /**
   * What the gateway knows of a restore.
   *
   * @param importer who asked for it, as an {@link ImportMark} says that
   */
  public record Requester(JsonNode importer) {
    public byte[] toBytes() throws IOException {
      return Backup.JSON.writeValueAsBytes(this);
    }

    public static Requester fromBytes(byte[] bytes) throws IOException {
      return Backup.JSON.readValue(bytes, Requester.class);
    }
  }

  private final AccessArchive archive;
  private final List<AccessArchive.RecordRange> ranges;

  /** It is read once, since a service that still runs goes on replacing it. */
  private final AccessArchive.AccessFile last;

  /** It fails unless the backup has the trail at least up to that record. */
  public AccessRestore(Backup backup, long auditEnd) throws IOException {
    archive = new AccessArchive(backup);
    ranges = archive.ranges(auditEnd);
    try {
      last = archive.read(ranges.get(ranges.size() - 1));
    } catch (BackupRefusedException e) {
      throw ranges.equals(archive.ranges(auditEnd))
          ? e
          : new IOException("The backup has just been changed", e);
    }
  }

  /** No decision in the backup has a higher ticket. */
  public long lastTicket() {
    return last.head().lastTicket();
  }

  /** When the newest entry of the last file was made, if it has one of the service's own. */
  public Optional<Instant> lastEntryTime(Provenance provenance) {
    return last.records().stream()
        .flatMap(record -> record.entries(provenance).lines())
        .map(AccessRestore::parse)
        .filter(entry -> !entry.has("imported") && entry.path("time").isTextual())
        .map(entry -> Instant.parse(entry.path("time").textValue()))
        .reduce((earlier, later) -> later);
  }

  /**
   * Every erasure and revocation that the service had acknowledged, given where its data came from.
   */
  public List<LogEntry> erasuresAndRevocations(Provenance provenance) throws IOException {
    Orders orders = orders(provenance);
    return Stream.concat(
            LogEntry.of(orders.erasures().stream().map(Mention::tombstone).toList()).stream(),
            orders.decisions().stream().filter(DecisionEvent::revokes).distinct().map(LogEntry::of))
        .toList();
  }

  /** By their ids, the times of the trail's entries that take back a decision or some access. */
  Map<String, Instant> revocations(Provenance provenance) throws IOException {
    Map<String, Instant> times = new HashMap<>();
    for (AccessArchive.RecordRange range : ranges) {
      recordsOf(range).stream()
          .flatMap(record -> record.entries(provenance).lines())
          .map(AccessRestore::parse)
          .filter(entry -> !entry.has("imported") && isRevocation(entry))
          .forEach(
              entry ->
                  times.put(entry.path("id").asText(), Instant.parse(entry.path("time").asText())));
    }
    return times;
  }

  private static boolean isRevocation(JsonNode entry) {
    return switch (entry.path("action").asText()) {
      case "revoke_decision", "revoke_token", "remove_user" -> true;
      case "set_rights" -> !entry.path("details").path("before").isEmpty();
      default -> false;
    };
  }

  public Orders orders(Provenance provenance) throws IOException {
    return Orders.read(this::recordsFrom, provenance);
  }

  private List<AuditRecord> recordsFrom(long from) throws IOException {
    for (AccessArchive.RecordRange range : ranges) {
      List<AuditRecord> some =
          range.end() <= from
              ? List.of()
              : recordsOf(range).stream().filter(it -> it.number() >= from).toList();
      if (!some.isEmpty()) {
        return some;
      }
    }
    return List.of();
  }

  private List<AuditRecord> recordsOf(AccessArchive.RecordRange range) throws IOException {
    return (range.equals(ranges.get(ranges.size() - 1)) ? last : archive.read(range)).records();
  }

  /** Stages the trail, the users and the restrictions as those of an export are. */
  public List<StagedChunk> stage(
      RestoreStaging staging, Provenance provenance, long time, Requester requester)
      throws IOException {
    List<StagedChunk> chunks = new ArrayList<>();
    RestoredUsers users = new RestoredUsers(last.head(), time);
    Set<String> imports = new HashSet<>();
    for (AccessArchive.RecordRange range : ranges) {
      StringBuilder lines = new StringBuilder();
      for (String line :
          recordsOf(range).stream().flatMap(it -> it.entries(provenance).lines()).toList()) {
        if (!(parse(line) instanceof ObjectNode entry)) {
          lines.append(line).append('\n');
        } else if (ImportMark.keyOfRepeats(entry).map(imports::add).orElse(true)) {
          users.note(entry);
          entry.set("imported", ImportMark.after(entry.remove("imported"), requester.importer));
          lines.append(entry).append('\n');
        }
      }
      chunks.add(staging.upload(StagedChunk.TRAIL, lines.toString().getBytes(UTF_8)));
    }
    chunks.add(staging.upload(StagedChunk.USERS, users.toBytes()));
    chunks.add(
        staging.upload(
            StagedChunk.RESTRICTIONS,
            new RestoredAccess.StagedRestrictions(users.restrictions(), "").toBytes()));
    return chunks;
  }

  /**
   * An older version has let in lines that are not JSON. A reader of the trail says so in their
   * place.
   */
  private static JsonNode parse(String line) {
    try {
      return Backup.JSON.readTree(line);
    } catch (JsonProcessingException e) {
      return Backup.JSON.missingNode();
    }
  }
}
