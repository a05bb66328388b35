package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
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
  private final CorefClient client;
  private final boolean sharedIds;
  private volatile List<String> replacement = List.of();

  private TableLoad(CorefClient client, boolean sharedIds) {
    this.number = new FutureTask<>(() -> client.beginLoad(new byte[0]).number());
    this.client = client;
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

  /**
   * Makes this load a replacement of the source. Once this returns, the service refuses the
   * requests of earlier ones, so call it before reading what the source has.
   *
   * @param id what the parts of one replacement have in common, or null if this is the only one
   */
  public void beginReplacing(String source, String id) throws IOException, InterruptedException {
    replacement = claim(source, id);
    var unused = client.ingest(new byte[0], parameters(LineKind.MENTIONS));
  }

  /**
   * As {@link #beginReplacing}. Returns the ticket before which to list the source: whatever others
   * send from now on comes after it.
   */
  public long beginListing(String source, String id) throws IOException, InterruptedException {
    replacement = claim(source, id);
    JsonNode drawn = client.post("/v1/loads?" + queryOfWithdrawals(), new byte[0]);
    // The listing is in vain if the service will not take this load's rows.
    beginReplacing(source, id);
    return CorefClient.confirm(drawn, "load").asLong();
  }

  private List<String> claim(String source, String id) throws IOException, InterruptedException {
    return List.of(
        "replaces=" + CorefClient.encode(source), "replacement=" + (id == null ? number() : id));
  }

  /** What a request of its withdrawals has in its query. */
  public String queryOfWithdrawals() throws IOException, InterruptedException {
    List<String> parameters = new ArrayList<>(replacement);
    parameters.add("ticket=" + number());
    return String.join("&", parameters);
  }

  /** What a request of such lines has in its query. Only a load can vouch for its ids. */
  List<String> parameters(LineKind kind) throws IOException, InterruptedException {
    List<String> parameters = new ArrayList<>(replacement);
    if (kind == LineKind.MENTIONS && !sharedIds) {
      // The ticket brings back what was withdrawn before the command began.
      parameters.add("ticket=" + number());
      return parameters;
    }
    parameters.add("load=" + number());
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
