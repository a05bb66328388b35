package coref.cluster.spark;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.io.Serializable;
import java.util.List;
import java.util.Properties;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.JobWaiter;
import org.apache.spark.util.CallSite;
import org.apache.spark.util.ThreadUtils;
import scala.Function2;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.reflect.ClassTag;
import scala.runtime.BoxedUnit;

/** Hands work to Spark: a job of one stage, with a task for each order. */
final class SparkJobs implements Jobs {
  private final SparkContext spark;
  private final Properties properties = new Properties();

  SparkJobs(SparkContext spark) {
    this.spark = spark;
    properties.setProperty("spark.job.interruptOnCancel", "true");
  }

  @Override
  public Job submit(int shuffle, Work work, List<Task> tasks, BiConsumer<Integer, Reply> replies) {
    spark.setCallSite(work.name());
    JobWaiter<Reply> job =
        spark
            .dagScheduler()
            .submitJob(
                new Orders(spark, shuffle, work, tasks),
                new OnlyReply(),
                asScala(IntStream.range(0, tasks.size()).<Object>mapToObj(i -> i).toList())
                    .toList(),
                new CallSite(work.name(), work.name()),
                (place, reply) -> {
                  replies.accept((Integer) place, reply);
                  return BoxedUnit.UNIT;
                },
                properties);
    job.completionFuture()
        .onComplete(
            end -> {
              for (int place = 0; end.isFailure() && place < tasks.size(); place++) {
                replies.accept(place, new Reply.Failed(end.failed().get().getMessage()));
              }
              return BoxedUnit.UNIT;
            },
            ThreadUtils.sameThread());
    return () -> {
      if (!job.jobFinished()) {
        job.cancel();
      }
    };
  }

  private record OrderPartition(int index, Order order) implements Partition {}

  /** Each partition computes one {@link Reply}. */
  private static final class Orders extends RDD<Reply> {
    private static final long serialVersionUID = 1L;

    private final int shuffle;
    private final Work work;
    private final transient List<Task> tasks;

    Orders(SparkContext spark, int shuffle, Work work, List<Task> tasks) {
      super(spark, asScala(List.<Dependency<?>>of()).toList(), ClassTag.apply(Reply.class));
      this.shuffle = shuffle;
      this.work = work;
      this.tasks = tasks;
    }

    @Override
    public Partition[] getPartitions() {
      return IntStream.range(0, tasks.size())
          .mapToObj(place -> new OrderPartition(place, tasks.get(place).order()))
          .toArray(Partition[]::new);
    }

    @Override
    public Seq<String> getPreferredLocations(Partition partition) {
      return asScala(List.of(tasks.get(partition.index()).seat().location())).toList();
    }

    @Override
    public Iterator<Reply> compute(Partition partition, TaskContext task) {
      Order order = ((OrderPartition) partition).order();
      return asScala(List.of(Worker.ofThisProcess().run(shuffle, work, order, task)).iterator());
    }
  }

  private static final class OnlyReply
      implements Function2<TaskContext, Iterator<Reply>, Reply>, Serializable {
    private static final long serialVersionUID = 1L;

    @Override
    public Reply apply(TaskContext task, Iterator<Reply> replies) {
      return replies.next();
    }
  }
}
