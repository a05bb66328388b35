package coref.node.election;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.common.WallClock;
import coref.coordination.placement.SegmentLoadClient;
import coref.coordination.zookeeper.ClusterMembers;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Keeps this process's {@link WallClock} at the median of the voters' clocks. */
record ClockComparison(SegmentLoadClient servers, Supplier<ClusterMembers> members) {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final int TIMEOUT_SECONDS = 3;

  void start() {
    WallClock.OF_PROCESS.compareWith(List.of(), 1);
    var unused =
        Periodic.schedule(
            Executors.newSingleThreadScheduledExecutor(ThreadPools.background("clock-comparison")),
            Duration.ZERO,
            INTERVAL,
            this::compare);
  }

  private void compare() {
    ClusterMembers now = members.get();
    List<CompletableFuture<Long>> clocks =
        now.all().stream()
            .filter(member -> member.live() && now.voters().contains(member.address()))
            .map(
                voter ->
                    servers
                        .wallClock(voter.id())
                        .orTimeout(TIMEOUT_SECONDS, SECONDS)
                        .exceptionally(failure -> null))
            .toList();
    WallClock.OF_PROCESS.compareWith(
        clocks.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList(),
        now.voters().size());
  }
}
