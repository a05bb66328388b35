package coref.cli.ingest;

import coref.client.CorefClient;
import coref.client.TableLoad;
import coref.client.removal.BulkRemoval;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The ids that a delta file or a topic has deleted, and has not sent again since. They are
 * withdrawn after the mentions, under the same ticket, so the last word on each id counts.
 */
final class Deletions implements InputObserver {
  private final CorefClient client;
  private final PrintWriter user;
  private final Set<String> pending = new LinkedHashSet<>();
  private long acknowledged;

  Deletions(CorefClient client, PrintWriter user) {
    this.client = client;
    this.user = user;
  }

  @Override
  public void mention(Mention mention) {
    pending.remove(mention.id());
  }

  @Override
  public void deletion(String id) {
    pending.add(id);
  }

  /** Leaves out the ids of relations, which have gone with the new bodies of their mentions. */
  void carriedOut(Set<String> ids) {
    int before = pending.size();
    ids.forEach(pending::remove);
    acknowledged += before - pending.size();
  }

  /** Call it once the mentions of this load are acknowledged. */
  void withdraw(TableLoad load) throws IOException, InterruptedException {
    if (pending.isEmpty()) {
      return;
    }
    long unknown = new BulkRemoval(client).withdraw(pending, load);
    if (unknown > 0) {
      user.printf(
          "%d of %d deletions name no mention or relation of the service, and change nothing. The first of all is of \"%s\".%n",
          unknown, pending.size(), pending.iterator().next());
    }
    acknowledged += pending.size();
    pending.clear();
  }

  long acknowledged() {
    return acknowledged;
  }
}
