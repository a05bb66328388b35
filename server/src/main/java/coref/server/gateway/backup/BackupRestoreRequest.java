package coref.server.gateway.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import coref.model.mentions.BadInputException;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.TokenRole;
import coref.store.backup.AccessRestore;
import coref.store.backup.Backup;
import coref.store.backup.BackupPoint;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.RestorePlan;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.RestoredAccess.Restrictions;
import coref.store.restore.RestoredAccess.StagedRestrictions;
import coref.store.restore.StagedChunk;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A request to restore a backup, as a submission that takes the same way as an export's.
 *
 * @param details for the audit trail
 */
public record BackupRestoreRequest(RestoreSubmission submission, Map<String, Object> details) {

  /**
   * It reads the target, and so blocks.
   *
   * @param importer who asks, as restored entries of the audit trail will say
   * @param issuer the fingerprint of this service's secret
   */
  public static BackupRestoreRequest stage(
      ApiRequest request, InputStream in, JsonNode importer, String issuer, RestoreStaging staging)
      throws IOException {
    BodyFields body =
        BodyFields.parse(
            in.readNBytes(BodyFields.MAX_BYTES), "from", "time", "above", "keep_shared_tokens");
    String address = body.target("from");
    long time = body.time("time").orElse(RestorePlan.NEWEST);
    long above = body.number("above").orElse(0);
    Set<String> revoked =
        body.flag("keep_shared_tokens")
            ? Set.of()
            : new TreeSet<>(Set.of(TokenRole.READ.label(), TokenRole.WRITE.label()));
    RestorePlan plan;
    BackupPoint base;
    try {
      Backup backup = Backup.open(address);
      plan = RestorePlan.of(backup, time);
      base = backup.point(plan.base());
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
        List.of(
            staging.upload(StagedChunk.BACKUP, plan.toBytes()),
            staging.upload(
                StagedChunk.REQUESTER, new AccessRestore.Requester(importer, issuer).toBytes()),
            staging.upload(
                StagedChunk.RESTRICTIONS,
                new StagedRestrictions(new Restrictions(revoked, false), entries.toString())
                    .toBytes()));
    // A number below the backup's own epochs cannot be the old service's last.
    RestoreSubmission submission =
        new RestoreSubmission(
            base.snapshot(),
            0,
            1,
            above >= plan.newest().epoch() ? above : 0,
            chunks,
            false,
            false,
            null,
            Instant.ofEpochMilli(base.ownEpoch().publishedAt()).toString());
    return new BackupRestoreRequest(
        submission,
        time == RestorePlan.NEWEST
            ? Map.of("target", address)
            : Map.of("target", address, "time", Instant.ofEpochMilli(time).toString()));
  }
}
