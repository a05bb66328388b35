package coref.node.logs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import org.apache.logging.log4j.core.Appender;
import org.apache.logging.log4j.core.Core;
import org.apache.logging.log4j.core.LogEvent;
import org.apache.logging.log4j.core.appender.AbstractAppender;
import org.apache.logging.log4j.core.config.AppenderControl;
import org.apache.logging.log4j.core.config.AppenderRef;
import org.apache.logging.log4j.core.config.Configuration;
import org.apache.logging.log4j.core.config.Property;
import org.apache.logging.log4j.core.config.plugins.Plugin;
import org.apache.logging.log4j.core.config.plugins.PluginAttribute;
import org.apache.logging.log4j.core.config.plugins.PluginConfiguration;
import org.apache.logging.log4j.core.config.plugins.PluginElement;
import org.apache.logging.log4j.core.config.plugins.PluginFactory;

/**
 * Writes each line on a thread of its own, and waits for that only briefly. So a disk that hangs
 * stops no thread that logs, such as the one that has to report the disk. Log4j's own asynchronous
 * appender never waits, and would lose the last line of a process that halts.
 */
@Plugin(name = "BoundedWait", category = Core.CATEGORY_NAME, elementType = Appender.ELEMENT_TYPE)
public final class BoundedWaitAppender extends AbstractAppender {
  private static final long MAX_WAIT_MILLIS = 250;

  /** Further lines are dropped. */
  private static final int MAX_WAITING_LINES = 1024;

  private final Configuration configuration;
  private final AppenderRef[] references;
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          MILLISECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING_LINES),
          new ThreadFactoryBuilder().setNameFormat("log").setDaemon(true).build());

  private volatile List<AppenderControl> targets = List.of();

  /** Nobody waits until this write has ended. */
  private volatile Future<?> overdue = CompletableFuture.completedFuture(null);

  private BoundedWaitAppender(String name, AppenderRef[] references, Configuration configuration) {
    super(name, null, null, /* ignoreExceptions= */ true, Property.EMPTY_ARRAY);
    this.references = references;
    this.configuration = configuration;
  }

  @PluginFactory
  public static BoundedWaitAppender create(
      @PluginAttribute("name") String name,
      @PluginElement("AppenderRef") AppenderRef[] references,
      @PluginConfiguration Configuration configuration) {
    return new BoundedWaitAppender(name, references, configuration);
  }

  /** An appender whose file could not be opened is missing. */
  @Override
  public void start() {
    targets =
        Arrays.stream(references)
            .filter(it -> configuration.getAppender(it.getRef()) != null)
            .map(
                it ->
                    new AppenderControl(
                        configuration.getAppender(it.getRef()), it.getLevel(), null))
            .toList();
    super.start();
  }

  @Override
  public void append(LogEvent event) {
    LogEvent kept = event.toImmutable();
    Future<?> write;
    try {
      write = writer.submit(() -> targets.forEach(target -> target.callAppender(kept)));
    } catch (RejectedExecutionException tooManyWait) {
      return;
    }
    try {
      if (overdue.isDone()) {
        Uninterruptibles.getUninterruptibly(write, MAX_WAIT_MILLIS, MILLISECONDS);
      }
    } catch (TimeoutException e) {
      overdue = write;
    } catch (ExecutionException e) {
      error("A line was not logged", e.getCause());
    }
  }
}
