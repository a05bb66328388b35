package coref.distributor.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.dataflow.Sharding;
import coref.dataflow.codec.Hashes;
import coref.store.backup.LogPiece;
import coref.store.backup.UploadTask;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides files into {@link UploadTask}s, and gives each node a few at a time. A task that fails is
 * tried on the other nodes that are named for it.
 */
final class UploadDispatcher {
  private static final int TASKS_PER_NODE = 4;
  private static final int FILES_PER_TASK = 32;
  private static final long BYTES_PER_TASK = 64 << 20;

  /** So that each gets enough of a slow target's speed to finish a file in time. */
  private static final int MAX_TASKS = 128;

  /** A node whose mount hangs still answers pings. One that moves reports far sooner. */
  private static final Duration TASK_TIMEOUT = Duration.ofMinutes(10);

  private record Assignment(List<String> nodes, UploadTask task) {}

  private final BackupSource.Uploaders uploaders;
  private final String address;
  private final String owner;
  private final AtomicLong storedBytes = new AtomicLong();
  private final AtomicLong finishedSegmentBytes = new AtomicLong();

  UploadDispatcher(BackupSource.Uploaders uploaders, String address, String owner) {
    this.uploaders = uploaders;
    this.address = address;
    this.owner = owner;
  }

  long storedBytes() {
    return storedBytes.get();
  }

  long finishedSegmentBytes() {
    return finishedSegmentBytes.get();
  }

  CompletableFuture<Void> uploadLog(List<LogPiece> pieces) throws IOException {
    List<Assignment> tasks = new ArrayList<>();
    for (LogPiece piece : pieces) {
      tasks.add(
          new Assignment(
              nodesFor(Sharding.key(Hashes.of(piece.stream(), piece.first()))),
              new UploadTask(address, owner, List.of(), List.of(piece), false)));
    }
    return run(tasks);
  }

  CompletableFuture<Void> uploadSegments(List<Segment> segments, boolean checksFirst)
      throws IOException {
    Map<List<String>, Deque<Segment>> byNodes = new LinkedHashMap<>();
    for (Segment segment : segments) {
      byNodes
          .computeIfAbsent(nodesFor(segment.firstKey()), nodes -> new ArrayDeque<>())
          .add(segment);
    }
    List<Assignment> tasks = new ArrayList<>();
    byNodes.forEach(
        (nodes, left) -> {
          while (!left.isEmpty()) {
            List<Segment> some = new ArrayList<>();
            while (!left.isEmpty()
                && some.size() < FILES_PER_TASK
                && bytesOf(some) < BYTES_PER_TASK) {
              some.add(left.remove());
            }
            tasks.add(
                new Assignment(
                    nodes, new UploadTask(address, owner, some, List.of(), checksFirst)));
          }
        });
    return run(tasks);
  }

  static long bytesOf(List<Segment> files) {
    return files.stream().mapToLong(Segment::bytes).sum();
  }

  private List<String> nodesFor(long key) throws IOException {
    List<String> nodes = uploaders.nodesFor(key);
    if (nodes.isEmpty()) {
      throw new IOException("No node is up that could copy the files");
    }
    return nodes;
  }

  /** Once the result has failed or was cancelled, no further task begins. */
  private CompletableFuture<Void> run(List<Assignment> tasks) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Map<String, Deque<CompletableFuture<?>>> lastOfNode = new HashMap<>();
    Deque<CompletableFuture<?>> lastOfAll = new ArrayDeque<>();
    for (Assignment assignment : inTurns(tasks)) {
      Deque<CompletableFuture<?>> last =
          lastOfNode.computeIfAbsent(assignment.nodes.get(0), node -> new ArrayDeque<>());
      CompletableFuture<?> task =
          CompletableFuture.allOf(
                  last.size() < TASKS_PER_NODE ? completedFuture(null) : last.remove(),
                  lastOfAll.size() < MAX_TASKS ? completedFuture(null) : lastOfAll.remove())
              .thenCompose(done -> attempt(assignment, 0, result));
      last.add(task);
      lastOfAll.add(task);
    }
    var unused =
        CompletableFuture.allOf(lastOfAll.toArray(CompletableFuture[]::new))
            .thenRun(() -> result.complete(null));
    return result;
  }

  /** The first task of each node, then the second of each, and so on. */
  private static List<Assignment> inTurns(List<Assignment> tasks) {
    Map<String, Integer> counts = new HashMap<>();
    Map<Integer, List<Assignment>> turns = new TreeMap<>();
    for (Assignment task : tasks) {
      int turn = counts.merge(task.nodes.get(0), 1, Integer::sum);
      turns.computeIfAbsent(turn, absent -> new ArrayList<>()).add(task);
    }
    return turns.values().stream().flatMap(List::stream).toList();
  }

  private CompletableFuture<Void> attempt(
      Assignment assignment, int node, CompletableFuture<Void> result) {
    if (result.isDone()) {
      return result;
    }
    UploadTask task = assignment.task;
    return uploaders
        .upload(assignment.nodes.get(node), task)
        .orTimeout(TASK_TIMEOUT.toSeconds(), SECONDS)
        .thenCompose(
            run -> {
              storedBytes.addAndGet(run.storedBytes());
              finishedSegmentBytes.addAndGet(bytesOf(task.segments().subList(0, run.segments())));
              return task.after(run)
                  .map(rest -> attempt(new Assignment(assignment.nodes, rest), node, result))
                  .orElse(completedFuture(null));
            })
        .exceptionallyCompose(
            failure -> {
              if (node + 1 < assignment.nodes.size() && !result.isDone()) {
                return attempt(assignment, node + 1, result);
              }
              result.completeExceptionally(failure);
              return result;
            });
  }
}
