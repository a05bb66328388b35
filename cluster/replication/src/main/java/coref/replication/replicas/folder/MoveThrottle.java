package coref.replication.replicas.folder;

import static coref.config.NodeConfig.REPLICATION_FACTOR;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import coref.config.NodeAddress;
import coref.replication.replicas.ReplicaNetwork;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the files of moving shards from taking a day's processors. While a large epoch runs, a node
 * fetches those that have all their copies elsewhere one at a time, for a fifth of the time. So
 * moves end even if days do not, and a repair never waits. For the reconciling thread only. See
 * journal/a-day-comes-first.md.
 */
final class MoveThrottle {
  static final Duration SLICE = Duration.ofMillis(250);

  private static final int REST_FACTOR = 4;
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicaNetwork network;
  private long restsUntil;

  MoveThrottle(ReplicaNetwork network) {
    this.network = network;
    this.restsUntil = network.now();
  }

  /** The ids of those absent files that as many of their sources hold as a file needs copies. */
  Set<Long> onlyMoving(List<WantedFiles.WantedFile> absent) throws InterruptedIOException {
    Map<NodeAddress, List<Long>> bySource = new LinkedHashMap<>();
    for (WantedFiles.WantedFile file : absent) {
      Set.copyOf(file.sources())
          .forEach(it -> bySource.computeIfAbsent(it, any -> new ArrayList<>()).add(file.id()));
    }
    Multiset<Long> copies = HashMultiset.create();
    network
        .askAll(bySource.keySet(), ANSWER_TIMEOUT, it -> network.at(it).holding(bySource.get(it)))
        .values()
        .forEach(copies::addAll);
    return Sets.filter(copies.elementSet(), id -> copies.count(id) >= REPLICATION_FACTOR);
  }

  /** Runs the fetching, unless it has to rest. */
  void runIfRested(Runnable fetching) {
    long start = network.now();
    if (start - restsUntil >= 0) {
      fetching.run();
      restsUntil = network.now() + REST_FACTOR * Math.max(SLICE.toNanos(), network.now() - start);
    }
  }
}
