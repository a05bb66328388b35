package coref.store.restore;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.Storage;
import coref.store.UserTableFormat;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Provenance;
import coref.store.watchlists.WatchlistTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An export's audit trail and restrictions, which have to last if and only if its restore is
 * published. The distributor stores them between its {@linkplain RestoreStaging#claim claim} and
 * its publish, and {@linkplain #withdraw withdraws} them before it gives up a claim.
 *
 * <p>Only an abort empties what an attempt has appended to the trail. So each record {@linkplain
 * AuditRecord#ofRestore names} its attempt, and a reader passes over those of any but the published
 * one, and what that has taken over.
 */
public record RestoredAccess(Storage storage) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The field of the table of users that holds the {@link Restrictions}. */
  private static final String FIELD = "restored";

  /** The parts of the table of users to which a backup adds rows. */
  private static final List<String> ROWS = List.of("users", "tokens", "changedAt");

  /**
   * They hold in addition to those that an administrator has made.
   *
   * @param addedRows the keys of the users and tokens that came with them from a backup, and are
   *     withdrawn with them
   */
  public record Restrictions(
      Set<String> revokedSharedTokens,
      boolean logSearches,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> addedRows) {
    public static final Restrictions NONE = new Restrictions(Set.of(), false);

    public Restrictions {
      addedRows = addedRows == null ? Map.of() : addedRows;
    }

    public Restrictions(Set<String> revokedSharedTokens, boolean logSearches) {
      this(revokedSharedTokens, logSearches, null);
    }

    public Restrictions and(Restrictions other) {
      Set<String> revoked = new TreeSet<>(revokedSharedTokens);
      revoked.addAll(other.revokedSharedTokens);
      return new Restrictions(revoked, logSearches || other.logSearches);
    }
  }

  /** What a chunk of {@link StagedChunk#RESTRICTIONS} holds: they, and their lines of the trail. */
  public record StagedRestrictions(Restrictions restrictions, String entries) {
    public byte[] toBytes() throws IOException {
      return JSON.writeValueAsBytes(this);
    }
  }

  /**
   * Only a distributor that has a claim may call this. Nothing tells which submission of a slice
   * was meant last, so the restrictions of all hold.
   */
  public void store(List<RestoreSubmission> submissions, Provenance.RestoreInfo restore)
      throws IOException {
    StagedTrail.of(storage, submissions).append(restore);
    Restrictions all = Restrictions.NONE;
    for (RestoreSubmission slice : submissions) {
      for (StagedChunk chunk : slice.chunksOf(StagedChunk.RESTRICTIONS)) {
        var staged = JSON.readValue(chunk.read(storage.blobs()), StagedRestrictions.class);
        if (!all.and(staged.restrictions).equals(all)) {
          all = all.and(staged.restrictions);
          restrict(all, JSON.missingNode(), AuditRecord.ofRestore(restore.salt(), staged.entries));
        }
      }
    }
    Optional<StagedChunk> users =
        submissions.stream().flatMap(it -> it.chunksOf(StagedChunk.USERS).stream()).findFirst();
    if (users.isPresent()) {
      ObjectNode table = JSON.readValue(users.get().read(storage.blobs()), ObjectNode.class);
      restrict(
          all,
          withTokensSuspended(UserTableFormat.upgrade(table)),
          AuditRecord.ofRestore(restore.salt(), ""));
      if (table.has(WatchlistTable.BACKUP_FIELD)) {
        restoreWatchlists(table.get(WatchlistTable.BACKUP_FIELD).binaryValue(), restore.salt());
      }
    }
  }

  /** Any of them may have been revoked after the backup last heard from the old service. */
  private static JsonNode withTokensSuspended(JsonNode users) {
    users.path("tokens").forEach(token -> ((ObjectNode) token).putNull("issuer"));
    return users;
  }

  /**
   * What failed attempts have stored of this upload's trail, from its beginning and with no gap.
   */
  public List<Provenance.TrailRun> storedEarlier(List<RestoreSubmission> submissions)
      throws IOException {
    return StagedTrail.of(storage, submissions).stored();
  }

  /**
   * Lifts the restrictions of an attempt that was not published. It fails unless this one leads.
   */
  public void withdraw() throws IOException {
    restrict(null, JSON.missingNode(), AuditRecord.ofRestore(0, ""));
    restoreWatchlists(new byte[0], 0);
  }

  /** It is fenced against a deposed distributor as {@link #restrict} is. */
  private void restoreWatchlists(byte[] saved, long salt) throws IOException {
    AccessStore access = storage.access();
    while (true) {
      AccessStore.Versioned base = access.readWatchlists();
      requireLead(storage);
      WatchlistTable table = new WatchlistTable(base.bytes());
      table.restoreFrom(new WatchlistTable(saved));
      if (access.replaceWatchlists(base, table.toBytes(), AuditRecord.ofRestore(salt, ""))) {
        return;
      }
    }
  }

  /** Adds the rows that the service's own table lacks, and returns their keys. */
  private static Map<String, List<String>> addRows(JsonNode users, ObjectNode table) {
    Map<String, List<String>> added = new TreeMap<>();
    for (String part : ROWS) {
      users
          .path(part)
          .forEachEntry(
              (key, row) -> {
                if (table.withObjectProperty(part).putIfAbsent(key, row) == null) {
                  added.computeIfAbsent(part, absent -> new ArrayList<>()).add(key);
                }
              });
    }
    // This only makes later grants need a ticket, so it need not be withdrawn.
    users
        .path("everRestricted")
        .forEach(name -> table.withArrayProperty("everRestricted").add(name));
    return added;
  }

  static void requireLead(Storage storage) throws IOException {
    try {
      storage.pointer().retireBefore(0);
    } catch (DeposedException e) {
      throw new IOException(e);
    }
  }

  /**
   * It asks whether it leads after it has read the table, and writes even an unchanged one. So no
   * write of a deposed distributor can follow one of its successor.
   */
  private void restrict(Restrictions restrictions, JsonNode users, byte[] record)
      throws IOException {
    AccessStore access = storage.access();
    while (true) {
      AccessStore.Versioned base = access.readUsers();
      requireLead(storage);
      ObjectNode table =
          base.bytes().length == 0
              ? JSON.createObjectNode()
              : JSON.readValue(base.bytes(), ObjectNode.class);
      UserTableFormat.upgrade(table);
      table
          .path(FIELD)
          .path("addedRows")
          .forEachEntry(
              (part, keys) ->
                  keys.forEach(key -> table.withObjectProperty(part).remove(key.asText())));
      table.remove(FIELD);
      if (restrictions != null) {
        table.putPOJO(
            FIELD,
            new Restrictions(
                restrictions.revokedSharedTokens, restrictions.logSearches, addRows(users, table)));
      }
      if (access.replaceUsers(base, JSON.writeValueAsBytes(table), record)) {
        return;
      }
    }
  }
}
