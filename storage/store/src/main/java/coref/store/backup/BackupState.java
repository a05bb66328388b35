package coref.store.backup;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.store.backup.BackupCatalog.CommitId;
import coref.store.snapshot.OperatorRequests;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * All that a service knows of its backups. Gateways and the distributor share it, as one document.
 *
 * @param service drawn at random with the first request. Services that an old version has founded
 *     have nothing else to tell them apart
 * @param counter the last number that was given to a request or to a point
 * @param written the last catalog of each recent writer, in any target, the oldest first
 * @param lastListed the counter when the service began to write catalogs. None of its points of
 *     format 1 has a higher number
 */
public record BackupState(
    long service,
    long counter,
    List<TargetState> targets,
    List<CommitId> written,
    Long lastListed) {
  private static final int MAX_WRITERS = 256;
  private static final ObjectMapper JSON =
      Backup.JSON.copy().setVisibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE);

  public BackupState {
    written = written == null ? List.of() : written;
    lastListed = Objects.requireNonNullElse(lastListed, counter);
  }

  /** It may lag. */
  public static BackupState read(OperatorRequests store) throws IOException {
    return fromBytes(store.backups());
  }

  private static BackupState fromBytes(byte[] bytes) throws IOException {
    return bytes.length == 0
        ? new BackupState(0, 0, List.of(), List.of(), 0L)
        : JSON.readValue(bytes, BackupState.class);
  }

  /** Stores a change durably, and returns its result. It is made again if another came first. */
  public static BackupState update(OperatorRequests store, UnaryOperator<BackupState> change)
      throws IOException {
    while (true) {
      byte[] stored = store.backups();
      BackupState next = change.apply(fromBytes(stored));
      if (store.replaceBackups(stored, JSON.writeValueAsBytes(next))) {
        return next;
      }
    }
  }

  /** How the owner of each of this service's backups begins. */
  public String ownerPrefix(Provenance provenance) {
    return Long.toHexString(service) + " " + provenance.historyId();
  }

  public Optional<TargetState> target(String address) {
    return targets.stream().filter(target -> target.address().equals(address)).findFirst();
  }

  /** The earliest epoch since which the log is held for any target. */
  public Optional<BackupPoint.PublishedCut> oldestHold() {
    return targets.stream()
        .map(TargetState::heldLog)
        .filter(Objects::nonNull)
        .min(Comparator.comparingLong(BackupPoint.PublishedCut::epoch));
  }

  public BackupState withNextNumber() {
    return new BackupState(
        counter == 0 ? new SecureRandom().nextLong() : service,
        counter + 1,
        targets,
        written,
        lastListed);
  }

  /** In place of the one with the same address, if there is one. */
  public BackupState with(TargetState target) {
    List<TargetState> all =
        new ArrayList<>(without(it -> it.address().equals(target.address())).targets);
    all.add(target);
    all.sort(Comparator.comparing(TargetState::address));
    return new BackupState(service, counter, all, written, lastListed);
  }

  /** With the target's {@link BackupBranch}, which takes over its last request and its schedule. */
  public BackupState withBranchOf(TargetState trunk) {
    String address = BackupBranch.addressIn(trunk.address());
    TargetState branch = target(address).orElse(TargetState.unused(address));
    return target(trunk.address()).isPresent()
            && branch.request().number() < trunk.request().number()
        ? with(branch.with(trunk.request()))
        : this;
  }

  /** A target that has been forgotten stays so. */
  public BackupState changing(String address, UnaryOperator<TargetState> change) {
    return target(address).map(change).map(this::with).orElse(this);
  }

  public BackupState without(Predicate<TargetState> unwanted) {
    return new BackupState(
        service, counter, targets.stream().filter(unwanted.negate()).toList(), written, lastListed);
  }

  /** Whether this service has written that catalog, and not a copy of the service. */
  public boolean hasWritten(CommitId catalog) {
    return written.stream()
        .anyMatch(it -> it.writer() == catalog.writer() && it.sequence() >= catalog.sequence());
  }

  public BackupState withWritten(CommitId catalog) {
    List<CommitId> all = new ArrayList<>(written);
    all.removeIf(it -> it.writer() == catalog.writer());
    all.add(catalog);
    return new BackupState(
        service,
        counter,
        targets,
        all.subList(Math.max(0, all.size() - MAX_WRITERS), all.size()),
        lastListed);
  }
}
