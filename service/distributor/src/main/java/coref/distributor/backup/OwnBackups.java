package coref.distributor.backup;

import static java.util.stream.Collectors.toSet;

import coref.store.Orders;
import coref.store.backup.AccessRestore;
import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupPoint;
import coref.store.backup.BackupState;
import coref.store.backup.DamagedFileException;
import coref.store.backup.LogPiece;
import coref.store.backup.PointName;
import coref.store.backup.TargetState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all of a service's backups for a salvage. A file that is absent or damaged is passed over.
 * A target that could not be read is remembered, since it may have what is lost.
 */
public final class OwnBackups {
  private static final Logger LOG = LoggerFactory.getLogger(OwnBackups.class);

  /** What waited at one epoch is in the snapshot so many epochs later. */
  static final int MAX_EPOCHS_OF_WAITING = 2;

  /** A piece of the log, and the backup that lists it. */
  record SavedPiece(Backup backup, BackupPoint point, LogPiece piece) {}

  /** Reads files of one target. */
  interface Read<T> {
    T run() throws IOException;
  }

  private final List<Backup> backups = new ArrayList<>();
  private final Set<String> unreadable = new HashSet<>();
  private final Provenance provenance;

  public OwnBackups(OperatorRequests requests, Provenance provenance) throws IOException {
    this.provenance = provenance;
    BackupState state = BackupState.read(requests);
    for (TargetState target :
        state.targets().stream().filter(TargetState::mayHaveBackup).toList()) {
      try {
        Backup backup = DeadlineTarget.open(target.address());
        if (!backup.owner().startsWith(state.ownerPrefix(provenance))) {
          throw new IOException("another service's backup is in its place");
        }
        backups.add(backup);
      } catch (IOException e) {
        noteUnreadable(target.address(), e);
      }
    }
  }

  private void noteUnreadable(String address, IOException failure) {
    unreadable.add(address);
    LOG.warn("The salvage cannot read the backup in {}: {}", address, failure.toString());
  }

  /** Fails if any read so far has left open what a target holds. */
  public void requireAllRead() throws IOException {
    if (!unreadable.isEmpty()) {
      // Any user can read this in the status, so it does not name the target.
      throw new IOException(
          "A backup may have what is lost, and cannot be read. Mend its target, or give it up with `coref backup --forget`");
    }
  }

  /** Empty if a file is absent or damaged, or the target cannot be read. */
  <T> Optional<T> read(Backup backup, Read<T> read) {
    try {
      return unreadable.contains(backup.address()) ? Optional.empty() : Optional.of(read.run());
    } catch (DamagedFileException damaged) {
      LOG.warn("The salvage passes over a file of {}: {}", backup.address(), damaged.getMessage());
    } catch (IOException e) {
      noteUnreadable(backup.address(), e);
    }
    return Optional.empty();
  }

  private <T> Optional<T> fromAny(Function<Backup, Read<T>> read) {
    return backups.stream().flatMap(it -> read(it, read.apply(it)).stream()).findFirst();
  }

  /** Without its catalog, nothing tells what a target holds. */
  private List<PointName> points(Backup backup, Function<BackupCatalog, List<PointName>> which) {
    try {
      return unreadable.contains(backup.address()) ? List.of() : which.apply(backup.catalog());
    } catch (IOException e) {
      noteUnreadable(backup.address(), e);
      return List.of();
    }
  }

  /** Those whose snapshots are kept whole. */
  public Set<Long> epochs() {
    return backups.stream()
        .flatMap(it -> points(it, BackupCatalog::wholePoints).stream())
        .map(PointName::epoch)
        .collect(toSet());
  }

  public Optional<Manifest> snapshot(long epoch) {
    return fromAny(backup -> () -> backup.manifest(epoch));
  }

  Optional<byte[]> model(String address) {
    return fromAny(backup -> () -> backup.model(address));
  }

  /** That model, or else the one of the newest snapshot for which a backup has it. */
  public Optional<byte[]> modelOrNewest(String address) {
    return model(address)
        .or(
            () ->
                epochs().stream()
                    .sorted(Comparator.reverseOrder())
                    .flatMap(epoch -> snapshot(epoch).map(it -> it.resolution().model()).stream())
                    .flatMap(fitted -> model(fitted.address()).stream())
                    .findFirst());
  }

  /** It reads the whole file. */
  Optional<Backup> holderOf(Segment segment) {
    return backups.stream()
        .filter(it -> read(it, () -> it.hasIntact(segment)).orElse(false))
        .findFirst();
  }

  /** The pieces that may hold entries which the snapshot of that epoch lacks. */
  List<SavedPiece> logAfter(long epoch) {
    List<SavedPiece> pieces = new ArrayList<>();
    for (Backup backup : backups) {
      pointsBeyond(backup, epoch)
          .forEach(
              point -> {
                boolean onlyWaiting =
                    point.logSincePrevious() == null || point.name().epoch() <= epoch;
                Stream.concat(
                        onlyWaiting ? Stream.<LogPiece>empty() : point.logSincePrevious().stream(),
                        point.waiting().stream())
                    .forEach(piece -> pieces.add(new SavedPiece(backup, point, piece)));
              });
    }
    return pieces;
  }

  /** Those of that epoch and later ones that any point has, and maybe earlier ones. */
  List<BackupPoint.PublishedCut> cutsFrom(long epoch) {
    return backups.stream()
        .flatMap(backup -> pointsBeyond(backup, epoch))
        .flatMap(point -> point.epochs().stream())
        .toList();
  }

  /** The points whose log may reach beyond that epoch. */
  private Stream<BackupPoint> pointsBeyond(Backup backup, long epoch) {
    return points(backup, BackupCatalog::points).stream()
        .filter(name -> name.epoch() + MAX_EPOCHS_OF_WAITING > epoch)
        .flatMap(name -> read(backup, () -> backup.point(name)).stream());
  }

  /** Adds the erasures, decisions and revocations of the backups, for a trail that has gaps. */
  public void addOrdersTo(Orders orders) {
    for (Backup backup : backups) {
      try {
        Orders saved = new AccessRestore(backup, 0).orders(provenance);
        orders.erasures().addAll(saved.erasures());
        orders.decisions().addAll(saved.decisions());
        saved
            .decisions()
            .forEach(event -> orders.requestedDecisions().remove(event.decision().id()));
      } catch (IOException e) {
        noteUnreadable(backup.address(), e);
      }
    }
  }
}
