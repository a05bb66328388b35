package coref.workers.stragglers;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How long some tasks of one stage took. */
public final class TaskTimes {
  private static final Logger LOG = LoggerFactory.getLogger(TaskTimes.class);

  /** A steady feed runs dozens of shorter stages a second. */
  private static final long MIN_LOGGED_MILLIS = 200;

  private static final int MAX_LOGGED_NODES = 32;

  record Task(int shard, long millis, long cpuMillis) {}

  private final List<Task> tasks = new ArrayList<>();

  /** A task of under a millisecond is left out. */
  public void add(int shard, long nanos, long cpuNanos) {
    long millis = NANOSECONDS.toMillis(nanos);
    if (millis > 0) {
      tasks.add(new Task(shard, millis, NANOSECONDS.toMillis(cpuNanos)));
    }
  }

  public void add(TaskTimes others) {
    tasks.addAll(others.tasks);
  }

  List<Task> tasks() {
    return tasks;
  }

  public void writeTo(ByteWriter out) {
    out.varint(tasks.size());
    tasks.forEach(task -> out.varint(task.shard).varint(task.millis).varint(task.cpuMillis));
  }

  public void readFrom(ByteReader in) {
    for (int left = in.items(); left > 0; left--) {
      tasks.add(new Task(in.count(), in.varint(), in.varint()));
    }
  }

  /** Logs the slowest nodes of a long stage. */
  public void log(String stage, long millis, IntFunction<String> runnerOfShard) {
    if (millis >= MIN_LOGGED_MILLIS) {
      LOG.info(
          "{} took {} ms. Node ms (shard:ms/CPU ms): {}", stage, millis, byNode(runnerOfShard));
    }
  }

  String byNode(IntFunction<String> runnerOfShard) {
    return tasks.stream()
        .collect(groupingBy(task -> runnerOfShard.apply(task.shard)))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingLong(node -> -sum(node.getValue())))
        .limit(MAX_LOGGED_NODES)
        .map(node -> node.getKey() + " " + sum(node.getValue()) + describe(node.getValue()))
        .collect(joining(", "));
  }

  private static long sum(List<Task> tasks) {
    return tasks.stream().mapToLong(Task::millis).sum();
  }

  private static String describe(List<Task> tasks) {
    return tasks.stream()
        .map(task -> task.shard + ":" + task.millis + "/" + task.cpuMillis)
        .collect(joining(" ", " (", ")"));
  }
}
