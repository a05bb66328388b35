package coref.store.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.Storage;
import coref.store.snapshot.EpochPointer.DeposedException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * An export's audit trail and restrictions, which have to last if and only if its restore is
 * published. The distributor stores them between its {@linkplain RestoreStaging#claim claim} and
 * its publish, and {@linkplain #withdraw withdraws} them before it gives up a claim.
 *
 * <p>No record can be taken out of the trail. So each {@linkplain AuditRecord#ofRestore names} its
 * attempt, and a reader passes over those of any but the published one.
 */
public record RestoredAccess(Storage storage) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int RECORD_CHARS = 16 << 10;

  /** The field of the table of users that holds the {@link Restrictions}. */
  private static final String FIELD = "restored";

  /** They hold in addition to those that an administrator has made. */
  public record Restrictions(Set<String> revokedSharedTokens, boolean logSearches) {
    public static final Restrictions NONE = new Restrictions(Set.of(), false);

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

  /** Only a distributor that has a claim may call this. */
  public void store(List<RestoreSubmission> slices, long salt) throws IOException {
    for (StagedChunk chunk : chunks(slices, StagedChunk.TRAIL)) {
      append(new String(chunk.read(storage.blobs()), UTF_8), salt);
    }
    Restrictions all = Restrictions.NONE;
    for (StagedChunk chunk : chunks(slices, StagedChunk.RESTRICTIONS)) {
      var staged = JSON.readValue(chunk.read(storage.blobs()), StagedRestrictions.class);
      if (!all.and(staged.restrictions).equals(all)) {
        all = all.and(staged.restrictions);
        restrict(all, AuditRecord.ofRestore(salt, staged.entries));
      }
    }
  }

  private static List<StagedChunk> chunks(List<RestoreSubmission> slices, String kind) {
    return slices.stream()
        .flatMap(slice -> slice.chunks().stream())
        .filter(chunk -> chunk.kind().equals(kind))
        .toList();
  }

  private void append(String entries, long salt) throws IOException {
    for (int from = 0; from < entries.length(); ) {
      int newline = entries.indexOf('\n', from + RECORD_CHARS);
      int to = newline < 0 ? entries.length() : newline + 1;
      storage.access().appendAudit(AuditRecord.ofRestore(salt, entries.substring(from, to)));
      from = to;
    }
  }

  /**
   * Lifts the restrictions of an attempt that was not published. It fails unless this one leads.
   */
  public void withdraw() throws IOException {
    restrict(null, AuditRecord.ofRestore(0, ""));
  }

  /**
   * It asks whether it leads after it has read the table, and writes even an unchanged one. So no
   * write of a deposed distributor can follow one of its successor.
   */
  private void restrict(Restrictions restrictions, byte[] record) throws IOException {
    AccessStore access = storage.access();
    while (true) {
      AccessStore.Versioned base = access.readUsers();
      try {
        storage.pointer().retireBefore(0);
      } catch (DeposedException e) {
        throw new IOException(e);
      }
      ObjectNode table =
          base.bytes().length == 0
              ? JSON.createObjectNode()
              : JSON.readValue(base.bytes(), ObjectNode.class);
      table.remove(FIELD);
      if (restrictions != null) {
        table.putPOJO(FIELD, restrictions);
      }
      if (access.replaceUsers(base, JSON.writeValueAsBytes(table), record)) {
        return;
      }
    }
  }
}
