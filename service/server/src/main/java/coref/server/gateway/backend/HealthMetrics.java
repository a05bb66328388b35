package coref.server.gateway.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.server.BoundedThreadPool;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.PurgeTracker.Pending;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * The gauges of this node's disk and of the whole service.
 *
 * <p>A survey of the cluster asks every bookie and voter, and can take longer than a scrape may. So
 * a scrape starts one and reports the last that has ended. {@code /metrics} needs no token, so
 * surveys are also spaced out, however often it is asked.
 */
public final class HealthMetrics implements AutoCloseable {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(5);

  /** A survey that hangs must not leave an old one looking current. */
  private static final Duration MAX_SURVEY_TIME = Duration.ofMinutes(1);

  private record Survey(
      Optional<ClusterHealth> cluster, Optional<Pending> erasures, Optional<BackupHealth> backups) {
    static final Survey UNKNOWN = new Survey(Optional.empty(), Optional.empty(), Optional.empty());
  }

  private final Deployment deployment;
  private final BoundedThreadPool surveyor = new BoundedThreadPool("cluster-health", 1);
  private volatile Survey last = Survey.UNKNOWN;
  private CompletableFuture<?> survey = completedFuture(null);
  private long surveyBegunNanos = System.nanoTime() - MIN_INTERVAL.toNanos();

  public HealthMetrics(Deployment deployment, GatewayMetrics metrics) {
    this.deployment = deployment;
    File folder = deployment.dataFolder().toFile();
    metrics.gauge("disk_free_bytes", "Free on this node's disk", folder::getUsableSpace);
    metrics.gauge("disk_size_bytes", "The size of that disk", folder::getTotalSpace);
    metrics.gauge(
        "disk_capacity_mentions",
        "How many mentions that disk has room to resolve at a time",
        deployment::mentionCapacity);
    metrics.optionalGauge(
        "erasures_pending",
        "Erasures that may still have bytes on some disk",
        () -> last.erasures.stream().mapToDouble(Pending::erasures).findAny());
    metrics.optionalGauge(
        "purge_waiting_nodes",
        "Nodes that have yet to confirm a purge",
        () -> last.erasures.stream().mapToDouble(it -> it.waitingFor().size()).findAny());
    metrics.optionalGauge(
        "purge_failures",
        "How often in a row the next step of a purge has failed",
        () -> last.erasures.stream().mapToDouble(Pending::failures).findAny());
    backupGauge(metrics, "targets", "Targets that backups are made to", BackupHealth::targets);
    backupGauge(metrics, "age_seconds", "The age of the newest backup", BackupHealth::ageSeconds);
    backupGauge(
        metrics,
        "overdue_seconds",
        "By how much a scheduled backup is older than its interval",
        BackupHealth::overdueSeconds);
    backupGauge(
        metrics,
        "failing_targets",
        "Targets that could not be brought up to date",
        BackupHealth::failing);
    backupGauge(
        metrics,
        "targets_before_purge",
        "Targets that still hold purged bytes",
        BackupHealth::beforePurge);
    gauge(metrics, "nodes_up", "Nodes in touch with ZooKeeper", ClusterHealth::nodesUp);
    gauge(
        metrics,
        "nodes_down",
        "Nodes that are away, until they return or are drained",
        ClusterHealth::nodesDown);
    gauge(metrics, "writable_bookies", "Bookies that take entries", ClusterHealth::writableBookies);
    gauge(metrics, "refilling_bookies", "Bookies that catch up", ClusterHealth::refillingBookies);
    gauge(
        metrics,
        "missing_copies",
        "Ledgers and shards that lack a copy",
        ClusterHealth::missingCopies);
    gauge(
        metrics,
        "voters",
        "ZooKeeper's voters that are level with its leader",
        ClusterHealth::voters);
    gauge(metrics, "distributor", "1 if one is elected", it -> it.distributorElected() ? 1 : 0);
    gauge(metrics, "warnings", "Warnings in the status", ClusterHealth::warnings);
    gauge(metrics, "executors", "Executors that have joined it", ClusterHealth::executors);
    gauge(
        metrics,
        "epoch_mentions",
        "New mentions in the epoch under way",
        ClusterHealth::epochMentions);
  }

  /** It is left out while the figure is null. */
  private void backupGauge(
      GatewayMetrics metrics, String name, String help, Function<BackupHealth, Long> figure) {
    metrics.optionalGauge(
        "backup_" + name,
        help,
        () -> last.backups.map(figure).stream().mapToDouble(Long::doubleValue).findAny());
  }

  private void gauge(
      GatewayMetrics metrics, String name, String help, ToDoubleFunction<ClusterHealth> figure) {
    metrics.optionalGauge(
        "cluster_" + name, help, () -> last.cluster.stream().mapToDouble(figure).findAny());
  }

  /** Completes, well or not, when the survey that is under way has ended. */
  public synchronized CompletableFuture<?> refresh() {
    long sinceBegun = System.nanoTime() - surveyBegunNanos;
    if (survey.isDone() && sinceBegun >= MIN_INTERVAL.toNanos()) {
      surveyBegunNanos = System.nanoTime();
      survey =
          surveyor
              .call(this::survey)
              .exceptionally(failure -> Survey.UNKNOWN)
              .thenAccept(found -> last = found);
    } else if (!survey.isDone() && sinceBegun > MAX_SURVEY_TIME.toNanos()) {
      last = Survey.UNKNOWN;
    }
    return survey.copy();
  }

  private Survey survey() throws IOException {
    if (!deployment.reportsOnService()) {
      return Survey.UNKNOWN;
    }
    EpochPointer pointer = deployment.storage().pointer();
    Pending erasures = pointer.purges().pending(pointer.latest().erasures());
    return new Survey(
        deployment.clusterHealth(), Optional.of(erasures), Optional.of(BackupHealth.read(pointer)));
  }

  @Override
  public void close() {
    surveyor.close();
  }
}
