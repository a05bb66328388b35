package coref.client;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * The one load that all tables of a command make. Its number is drawn as the command begins, since
 * the command that began later has to win. That is done in the background, so that bad input is
 * reported at once even if the service is away.
 */
public final class TableLoad implements AutoCloseable {
  private final FutureTask<Long> number;
  private final boolean sharedIds;

  private TableLoad(CorefClient client, boolean sharedIds) {
    this.number = new FutureTask<>(() -> client.beginLoad(new byte[0]).number());
    this.sharedIds = sharedIds;
  }

  /**
   * @param sharedIds whether its rows replace even those that name other parties
   */
  public static TableLoad begin(CorefClient client, boolean sharedIds) {
    TableLoad load = new TableLoad(client, sharedIds);
    Thread drawing = new Thread(load.number, "load-number");
    drawing.setDaemon(true);
    drawing.start();
    return load;
  }

  /** What a request of such lines has in its query. Only a load can vouch for its ids. */
  List<String> parameters(LineKind kind) throws IOException, InterruptedException {
    if (kind == LineKind.MENTIONS && !sharedIds) {
      // The ticket brings back what was withdrawn before the command began.
      return List.of("ticket=" + number());
    }
    List<String> parameters = new ArrayList<>(List.of("load=" + number()));
    if (sharedIds) {
      parameters.add("shared_ids=true");
    }
    if (kind != LineKind.ROWS) {
      parameters.add("has_revisions=true");
    }
    return parameters;
  }

  /** Waits until it is drawn. */
  public long number() throws IOException, InterruptedException {
    try {
      return number.get();
    } catch (ExecutionException e) {
      Throwables.throwIfInstanceOf(e.getCause(), IOException.class);
      Throwables.throwIfUnchecked(e.getCause());
      throw new IOException(e.getCause());
    }
  }

  @Override
  public void close() {
    number.cancel(true);
  }
}
