package coref.cluster.shifts;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** One stage or relay of an epoch, and which task's file holds the output of each of its parts. */
final class Step {
  /** The task that ran a part, and the part's place among those that it ran. */
  record Output(Reply.Done task, int place) {
    Outcome outcome() {
      return task.outcomes().get(place);
    }
  }

  private final Work work;
  private final Layout before;
  private final Output[] outputs;
  private List<Reply.Done> tasks;

  Step(Work work, int parts, Layout before) {
    this.before = before;
    this.work = work;
    this.outputs = new Output[parts];
  }

  Work work() {
    return work;
  }

  /** That of the stage whose mail it reads, or null if it is the first. */
  Layout before() {
    return before;
  }

  /** The shard whose nodes run a part. */
  int shardOf(int part) {
    return work instanceof Work.Relay ? before.shardOfRelay(part) : part;
  }

  /** Parts that come together in this order share their blocks. */
  Comparator<Integer> byBundle() {
    return Comparator.comparingInt(
        part -> before == null ? part : before.partitionOf(shardOf(part)));
  }

  Output output(int part) {
    return outputs[part];
  }

  /** Those that hold the outputs, once it has run. */
  List<Reply.Done> tasks() {
    if (tasks == null) {
      tasks = tasksOf(IntStream.range(0, outputs.length));
    }
    return tasks;
  }

  List<Reply.Done> tasksOf(IntStream parts) {
    Map<Long, Reply.Done> byNumber = new LinkedHashMap<>();
    parts.forEach(part -> byNumber.put(outputs[part].task.task(), outputs[part].task));
    return List.copyOf(byNumber.values());
  }

  /** Whether every part has run, although its output may have been lost since. */
  boolean hasRun() {
    return Arrays.stream(outputs).allMatch(Objects::nonNull);
  }

  /** The parts whose output cannot be had from these executors. */
  List<Integer> missing(Set<String> executors) {
    return IntStream.range(0, outputs.length)
        .filter(part -> isMissing(part, executors))
        .boxed()
        .toList();
  }

  boolean isComplete(Set<String> executors) {
    return hasRun() && missing(executors).isEmpty();
  }

  boolean isMissing(int part, Set<String> executors) {
    Output output = outputs[part];
    return output == null
        || !(output.task.filled().isEmpty() || executors.contains(output.task.holder().executor()));
  }

  /** Takes a task's output for those of its parts that are missing. */
  void accept(Order order, Reply.Done task, Set<String> executors) {
    List<Integer> parts =
        work instanceof Work.RunStage
            ? task.outcomes().stream().map(Outcome::shard).toList()
            : order.parts();
    for (int place = 0; place < parts.size(); place++) {
      int part = parts.get(place);
      Output output = new Output(task, place);
      if (work instanceof Work.RunStage
          && outputs[part] != null
          && !outputs[part].outcome().agreesWith(output.outcome())) {
        throw new IllegalStateException(
            "%s gave another result when it ran again on shard %d".formatted(work.name(), part));
      }
      if (isMissing(part, executors)) {
        outputs[part] = output;
        tasks = null;
      }
    }
  }
}
