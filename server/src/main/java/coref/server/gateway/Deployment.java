package coref.server.gateway;

import coref.inference.rows.Resolution;
import coref.store.Manifest;
import coref.store.Storage;
import coref.store.answers.Shards;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What stands behind a gateway: one process, or a cluster. */
public interface Deployment {
  Storage storage();

  /** The shards of a published snapshot, for a query. */
  Shards shards(Manifest snapshot);

  /** The same for a stream, whose reads take longer and must not delay queries. */
  Shards shardsInBulk(Manifest snapshot);

  /** What keeps this gateway from serving, if anything does. */
  Optional<String> obstacle();

  /**
   * How much of the backlog that the whole system can bear this gateway may hold.
   *
   * @param wanted what it would hold with the request at hand
   */
  CompletableFuture<Long> backlogAllowed(long bearable, long wanted);

  /** Hears that mentions were acknowledged. */
  void acknowledged();

  /** A model as {@code resolve --model} takes it. May block. */
  byte[] model(Resolution.Fitted model) throws IOException;

  /** May block. */
  void requestRefit() throws IOException;

  /** The nodes and their roles, for operators. May block. */
  Map<String, Object> describe() throws IOException;
}
