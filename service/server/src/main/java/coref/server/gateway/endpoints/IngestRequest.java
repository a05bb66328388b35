package coref.server.gateway.endpoints;

import com.google.common.base.Suppliers;
import coref.common.BadInputException;
import coref.inference.schema.BodyFingerprint;
import coref.model.mentions.FilingBoundaries;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import coref.model.mentions.Revisions;
import coref.model.mentions.WithheldParties;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.ingest.ReceiptEndpoint;
import coref.server.gateway.ingest.ReplacementFence;
import coref.server.gateway.ingest.RequestSource;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.TicketCounter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** What the parameters of one request of mentions ask for. */
final class IngestRequest {
  /** With the copies that are made as it is encoded and sent. */
  private static final long RECEIPT_BYTES_PER_MENTION = 48;

  private final RequestSource source;
  private final long load;
  private final long ticket;
  private final ReplacementFence.Claim replacement;
  private final boolean sharedIds;
  private final boolean hasRevisions;
  private final boolean wantsReceipt;
  private final boolean waits;
  private final FilingBoundaries lines = new FilingBoundaries();
  private volatile String receipt;
  private int counted;

  /** If it waits: the fingerprints of each id's bodies. */
  private final Map<String, Set<Long>> awaited = new LinkedHashMap<>();

  IngestRequest(ApiRequest request) {
    source = RequestSource.of(request);
    load = LoadEndpoint.numberIn(request, "load");
    ticket = load > 0 ? 0 : LoadEndpoint.numberIn(request, "ticket");
    replacement = ReplacementFence.Claim.of(request, number());
    sharedIds = request.flag("shared_ids");
    hasRevisions = request.flag("has_revisions");
    wantsReceipt = request.flag("receipt");
    waits = request.flag("wait");
    if ((sharedIds || hasRevisions) && load == 0) {
      throw new BadInputException(
          "\"shared_ids\" and \"has_revisions\" need a \"load\". Nothing was stored.");
    }
  }

  /** The number of its load, or its ticket, or 0. */
  long number() {
    return Math.max(load, ticket);
  }

  Optional<ReplacementFence.Claim> replacement() {
    return Optional.ofNullable(replacement);
  }

  ValidatedMentions parse(
      InputStream body, Manifest newest, TicketCounter tickets, LongConsumer memory)
      throws IOException {
    if (load > 0 && load <= newest.provenance().ticketOffset()) {
      // Its rows would lose to restored ones, however old those are.
      throw new ProblemException(
          409,
          "This load began before the service was restored. Send the whole table again, as a new load. Nothing of this request was stored.");
    }
    long maxRevision = Revisions.max(newest.epoch(), newest.provenance().restoredRevision());
    LongList fingerprints = new LongArrayList();
    Supplier<Long> lastTicket = Suppliers.memoize(() -> lastTicket(tickets, newest));
    long local = tickets.lastTicketIfLocal();
    long known = local == 0 ? 0 : local + newest.provenance().ticketOffset();
    ValidatedMentions mentions =
        ValidatedMentions.parse(
            body,
            maxRevision,
            given -> numbered(prepare(given, fingerprints), known, lastTicket),
            memory);
    if (counted > AwaitedEntities.MAX_MENTIONS) {
      throw new BadInputException(
          "\"wait\" takes up to %d mentions; send fewer, or use /v1/barrier. Nothing was stored."
              .formatted(AwaitedEntities.MAX_MENTIONS));
    }
    if (wantsReceipt) {
      memory.accept(RECEIPT_BYTES_PER_MENTION * fingerprints.size());
      receipt = ReceiptEndpoint.issue(newest, fingerprints);
    }
    return mentions;
  }

  private Mention prepare(Mention given, LongList fingerprints) {
    Mention mention = source.qualify(given);
    if (wantsReceipt) {
      fingerprints.add(BodyFingerprint.of(mention));
      if (!lines.continuesLine(mention) && PartyId.ofUnnumbered(mention).isPresent()) {
        fingerprints.add(BodyFingerprint.of(WithheldParties.conflictOf(mention)));
      }
    }
    if (waits && !PartyId.isEmptyList(mention) && ++counted <= AwaitedEntities.MAX_MENTIONS) {
      awaited.computeIfAbsent(mention.id(), id -> new HashSet<>()).add(BodyFingerprint.of(mention));
    }
    return mention;
  }

  /**
   * Gives it its place among the withdrawals. Asking for the last ticket takes a cluster a quorum
   * round, so a feed of new mentions is spared that, and notes only what is known without asking.
   */
  private Mention numbered(Mention mention, long knownTicket, Supplier<Long> lastTicket) {
    Mention numbered =
        ticket > 0
            ? mention.withTicket(ticket)
            : mention.inLoad(load, load > 0 && !sharedIds, hasRevisions);
    long after = mention.revision() == 0 ? knownTicket : lastTicket.get();
    return after == 0 ? numbered : numbered.withAfterTicket(after);
  }

  private static long lastTicket(TicketCounter tickets, Manifest newest) {
    try {
      return tickets.lastTicket() + newest.provenance().ticketOffset();
    } catch (IOException e) {
      throw ProblemException.unavailable(
          "This node cannot reach a majority of the voters; send this again, here or to another node. Nothing was stored.");
    }
  }

  /** The parsed body's mentions, if the answer is to wait for their entities. */
  Optional<Map<String, Set<Long>>> awaited() {
    return waits ? Optional.of(awaited) : Optional.empty();
  }

  /** That of the parsed body, or null if none was asked for. */
  String receipt() {
    return receipt;
  }
}
