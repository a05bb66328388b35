package coref.server.gateway.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import coref.common.BadInputException;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.TokenRole;
import coref.store.backup.AccessRestore;
import coref.store.backup.Backup;
import coref.store.backup.BackupBranch;
import coref.store.backup.BackupPoint;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.LastRestore;
import coref.store.backup.PointName;
import coref.store.backup.timeline.RestorePlan;
import coref.store.restore.EpochGap;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.RestoredAccess.Restrictions;
import coref.store.restore.RestoredAccess.StagedRestrictions;
import coref.store.restore.StagedChunk;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * A request to restore a backup, as a submission that takes the same way as an export's.
 *
 * @param details for the audit trail
 * @param mentionsUntil the restore gives the mentions and decisions up to this time
 * @param erasuresUntil and the erasures and revocations up to this one, at least
 */
public record BackupRestoreRequest(
    RestoreSubmission submission,
    Map<String, Object> details,
    Instant mentionsUntil,
    Instant erasuresUntil) {

  /**
   * It reads the target, and so blocks.
   *
   * @param importer who asks, as restored entries of the audit trail will say
   */
  public static BackupRestoreRequest stage(
      ApiRequest request, InputStream in, JsonNode importer, RestoreStaging staging)
      throws IOException {
    BodyFields body =
        BodyFields.parse(
            in.readNBytes(BodyFields.MAX_BYTES),
            "from",
            "time",
            "above",
            "keep_shared_tokens",
            "ignore_branch",
            "other_erasures");
    long time = body.time("time").orElse(RestorePlan.NEWEST);
    long above = body.number("above").orElse(0);
    Set<String> revoked =
        body.flag("keep_shared_tokens")
            ? Set.of()
            : new TreeSet<>(Set.of(TokenRole.READ.label(), TokenRole.WRITE.label()));
    RestorePlan plan;
    BackupPoint base;
    Instant lastHeard;
    Instant revocationsUntil;
    List<String> otherErasures;
    try {
      String from = body.target("from");
      Backup backup =
          body.flag("ignore_branch") ? Backup.open(from) : BackupBranch.lastContinued(from);
      plan = RestorePlan.of(backup, time);
      otherErasures = otherErasures(backup, body);
      base = backup.point(plan.base());
      Manifest newest = backup.manifest(plan.newest().epoch());
      lastHeard = lastHeard(backup, plan.newest(), newest.provenance());
      revocationsUntil = revocationsUntil(backup, lastHeard, body);
      // A number below the backup's own epochs cannot be the old service's last.
      if (above == 0 || above < newest.epoch()) {
        above =
            Math.min(
                lastPossiblyUsed(backup, plan.newest(), newest, lastHeard),
                RestoreSubmission.highestAbove(base.snapshot().epoch()));
      }
    } catch (BackupRefusedException e) {
      throw new BadInputException(e.getMessage());
    } catch (IOException e) {
      throw new ProblemException(
          409, "The backup cannot be read: %s. Nothing was changed.".formatted(e));
    }
    StringBuilder entries = new StringBuilder();
    revoked.forEach(
        role ->
            entries.append(
                new String(
                    AuditTrail.entry(request, "revoke_token", Map.of("token", role)), UTF_8)));
    List<StagedChunk> chunks =
        Lists.newArrayList(
            staging.upload(StagedChunk.BACKUP, plan.toBytes()),
            staging.upload(StagedChunk.REQUESTER, new AccessRestore.Requester(importer).toBytes()),
            staging.upload(
                StagedChunk.RESTRICTIONS,
                new StagedRestrictions(new Restrictions(revoked, false), entries.toString())
                    .toBytes()));
    if (!otherErasures.isEmpty()) {
      chunks.add(
          staging.upload(StagedChunk.OTHER_ERASURES, Backup.JSON.writeValueAsBytes(otherErasures)));
    }
    RestoreSubmission submission = new RestoreSubmission(base.snapshot(), 0, 1, above, chunks);
    return new BackupRestoreRequest(
        submission,
        time == RestorePlan.NEWEST
            ? Map.of("target", plan.address())
            : Map.of("target", plan.address(), "time", Instant.ofEpochMilli(time).toString()),
        Instant.ofEpochMilli(Math.min(time, plan.newest().takenAt())),
        revocationsUntil);
  }

  /** Another copy of the service may have revoked something before the backup's trail ends. */
  private static Instant revocationsUntil(Backup backup, Instant lastHeard, BodyFields body)
      throws IOException {
    if (body.choice("other_erasures", "apply", "ignore").equals(Optional.of("ignore"))) {
      return lastHeard;
    }
    return BackupBranch.firstRevokedOnlyElsewhere(backup)
        .map(first -> first.minusMillis(1))
        .filter(lastHeard::isAfter)
        .orElse(lastHeard);
  }

  /** Either guess could be wrong, and would then serve an erased mention or lose a living one. */
  private static List<String> otherErasures(Backup backup, BodyFields body) throws IOException {
    Optional<String> choice = body.choice("other_erasures", "apply", "ignore");
    if (choice.equals(Optional.of("ignore"))) {
      return List.of();
    }
    List<String> ids = List.copyOf(BackupBranch.erasedOnlyElsewhere(backup));
    if (choice.isEmpty() && !ids.isEmpty()) {
      throw new BackupRefusedException(
          "Another copy of the service has erased mentions that %s has not: %d in all, such as \"%s\". Pass --other-erasures apply to erase them too, or --other-erasures ignore if that was only a trial. Nothing was changed."
              .formatted(backup.address(), ids.size(), ids.get(0)));
    }
    return ids;
  }

  /** The last time at which the target is known to have been up to date with the audit trail. */
  private static Instant lastHeard(Backup backup, PointName newest, Provenance provenance) {
    Instant taken = Instant.ofEpochMilli(newest.takenAt());
    try {
      return new AccessRestore(backup, 0)
          .lastEntryTime(provenance)
          .filter(taken::isBefore)
          .orElse(taken);
    } catch (IOException e) {
      return taken; // The restore reads the trail again, and fails unless it reaches so far.
    }
  }

  /** By the old service, or by one that was restored before. It does not depend on the base. */
  private static long lastPossiblyUsed(
      Backup backup, PointName point, Manifest newest, Instant lastHeard) throws IOException {
    Instant now = Collections.max(List.of(Instant.now(), lastHeard)); // This clock may be behind.
    Duration age = Duration.between(Instant.ofEpochMilli(newest.publishedAt()), now);
    return Math.max(
        EpochGap.lastPossiblyUsed(newest.epoch(), age),
        LastRestore.lastPossiblyUsed(backup, point, now));
  }
}
