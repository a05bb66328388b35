package coref.server.gateway.decisions;

import static coref.server.gateway.decisions.WaitingDecisions.await;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import coref.model.Decision;
import coref.query.CompletableFutures;
import coref.query.DecisionReader;
import coref.server.gateway.http.ProblemException;
import coref.store.log.AdmissionLog.Entry;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the requests without a ticket that may be delayed tries of earlier ones. Such a try has the
 * same bytes as a new request, so both are refused if they would undo what has come in between. See
 * journal/late-requests-without-a-ticket.md.
 */
final class LateRequestCheck {
  private final ListMultimap<Decision, Entry> events = ArrayListMultimap.create();

  /**
   * It blocks while it reads the snapshot.
   *
   * @param admitted all events that the snapshot may lack
   */
  LateRequestCheck(Set<Decision> decisions, DecisionReader snapshot, Stream<Entry> admitted) {
    Stream<Entry> published =
        await(CompletableFutures.all(decisions.stream().map(snapshot::state).toList())).stream()
            .flatMap(Optional::stream)
            .flatMap(state -> state.events().stream())
            .map(Entry::of);
    Stream.concat(published, admitted)
        .filter(event -> decisions.contains(event.decision()))
        .forEach(event -> events.put(event.decision(), event));
  }

  /**
   * @param ticket the one that the gateway has drawn for the request, and offers for its repeat
   */
  Optional<ProblemException> objectionTo(Entry asked, long ticket) {
    long made = lastBefore(asked, /* revokes= */ false);
    long revoked = lastBefore(asked, /* revokes= */ true);
    boolean undoes = asked.revokes() ? revoked > 0 && made > revoked : revoked > made;
    if (!undoes) {
      return Optional.empty();
    }
    String detail =
        "This decision was %s, and a delayed try from before that would look like this request. If you mean it, send it again with ?ticket=%d. Nothing was stored."
            .formatted(asked.revokes() ? "revoked and then made again" : "revoked", ticket);
    return Optional.of(new ProblemException(409, detail).member("ticket", ticket));
  }

  /** The ticket of the last such event that the request would outrank, or 0. */
  private long lastBefore(Entry asked, boolean revokes) {
    return events.get(asked.decision()).stream()
        .filter(event -> event.revokes() == revokes && event.ticket() < asked.ticket())
        .mapToLong(Entry::ticket)
        .max()
        .orElse(0);
  }
}
