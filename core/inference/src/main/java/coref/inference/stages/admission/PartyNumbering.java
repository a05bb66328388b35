package coref.inference.stages.admission;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.commonvalues.DetectCommonValuesStage;
import coref.inference.stages.filings.FilingLines;
import coref.inference.stages.filings.FilingRoster;
import coref.inference.stages.filings.NumberNotes;
import coref.inference.stages.filings.NumberSearch;
import coref.inference.stages.filings.PartySlot;
import coref.inference.stages.filings.SentParty;
import coref.inference.stages.quarantine.UpdateQuarantineStage;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The stages that give ids to the parties of one-line filings, after a {@link ReadMentionsStage}
 * that has met any. They hand its other messages on, so the next stage sees only mentions with ids.
 *
 * <p>No table lists a filing's parties. So the stages ask the ids {@code FILING#1}, {@code
 * FILING#2} and so on, as a {@link NumberSearch} chooses them. An id also answers with the plain
 * mentions that this pass brings for it. That happens once in a pass, however many lines the filing
 * has in it.
 */
final class PartyNumbering {

  /** About what a decoded slot takes beside its message. */
  private static final int SLOT_BYTES = 1024;

  private static final String UNFINISHED = "unfinished";

  private PartyNumbering() {}

  static void run(Workers workers) {
    while (workers.run(new NumberPartiesStage()).get(UNFINISHED) > 0) {
      workers.run(new ReportSlotsStage());
    }
  }

  /** The channels of {@link ReadMentionsStage}, and those of the findings so far. */
  private static Channels carried() {
    Channel<?>[] carried = {
      SentBody.CHANNEL,
      DetectCommonValuesStage.PartialSketch.CHANNEL,
      UpdateQuarantineStage.SUSPECTS,
      SentBody.PARTIES,
      SentBody.PLAIN_PARTIES,
      FoundSlot.CHANNEL,
      Asked.CHANNEL
    };
    return new Channels().reads(carried).maySend(carried);
  }

  private static void forwardOthers(Exchange exchange, Exchange.Receiver<SentBody> observer) {
    exchange.forEach(
        SentBody.CHANNEL,
        (key, sent) -> {
          observer.receive(key, sent);
          exchange.send(SentBody.CHANNEL, key, sent);
        });
    forward(DetectCommonValuesStage.PartialSketch.CHANNEL, exchange);
    forward(UpdateQuarantineStage.SUSPECTS, exchange);
  }

  private static <T> void forward(Channel<T> channel, Exchange exchange) {
    exchange.forEach(channel, (key, message) -> exchange.send(channel, key, message));
  }

  static void send(Mention numbered, long epoch, Exchange exchange) {
    exchange.send(
        SentBody.CHANNEL,
        ShardLookup.keyOf(numbered.id()),
        new SentBody(epoch, RankedBody.rowOf(numbered)));
  }

  private static SentParty partyOf(SentBody sent, boolean isPlain) {
    return SentParty.of(
        sent.epoch(), sent.body(), isPlain, !isPlain && sent.verdict() != Verdict.OPEN);
  }

  private static SentBody messageOf(SentParty party) {
    return new SentBody(
        party.epoch(), party.row(), party.isPast() ? Verdict.CORRECTION : Verdict.OPEN);
  }

  /** To the key of its filing. */
  private record FoundSlot(String filing, PartySlot slot) {
    static final Channel<PartyId> REQUESTS =
        Channel.of(
            "slot_requests",
            (it, out) -> out.string(it.filing()).signed(it.number()),
            in -> new PartyId(in.string(), (int) in.signed()));

    static final Channel<FoundSlot> CHANNEL =
        Channel.of(
            "party_slots",
            (it, out) -> it.slot.writeTo(out.string(it.filing)),
            in -> new FoundSlot(in.string(), PartySlot.readFrom(in)));
  }

  /** To the key of its filing: the numbers that have been asked for. */
  private record Asked(String filing, NumberSearch search) {
    static final Channel<Asked> CHANNEL =
        Channel.of(
            "asked_numbers",
            (it, out) -> it.search.writeTo(out.string(it.filing)),
            in -> new Asked(in.string(), NumberSearch.readFrom(in)));
  }

  /** What the earlier rounds have found out about one filing. */
  private static final class Findings {
    final List<PartySlot> slots = new ArrayList<>();
    final List<SentParty> plain = new ArrayList<>();
    NumberSearch search = new NumberSearch();
  }

  /** Numbers each filing whose slots are all known, and asks for more slots of the others. */
  private record NumberPartiesStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return carried().maySend(FoundSlot.REQUESTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      forwardOthers(exchange, (key, sent) -> {});
      Map<String, Findings> findings = readFindings(exchange);
      exchange.forEachKey(
          SentBody.PARTIES,
          (key, sent) ->
              sent.stream()
                  .map(one -> partyOf(one, /* isPlain= */ false))
                  .collect(groupingBy(party -> party.id().filing(), TreeMap::new, toList()))
                  .forEach(
                      (filing, parties) -> {
                        Findings found = findings.remove(filing);
                        numberOrAsk(
                            filing,
                            parties,
                            found == null ? new Findings() : found,
                            exchange,
                            counters);
                      }));
    }

    private static Map<String, Findings> readFindings(Exchange exchange) {
      Map<String, Findings> findings = new HashMap<>();
      exchange.forEach(
          Asked.CHANNEL,
          (key, asked) -> {
            findings.computeIfAbsent(asked.filing, absent -> new Findings()).search = asked.search;
            exchange.budget().reserve(asked.search.bytes());
          });
      exchange.forEach(
          FoundSlot.CHANNEL,
          (key, found) -> {
            findings.get(found.filing).slots.add(found.slot);
            exchange.budget().reserve(SLOT_BYTES);
          });
      exchange.forEach(
          SentBody.PLAIN_PARTIES,
          (key, sent) -> {
            SentParty party = partyOf(sent, /* isPlain= */ true);
            findings.get(party.id().filing()).plain.add(party);
            exchange.budget().reserve(SLOT_BYTES);
          });
      return findings;
    }

    private static void numberOrAsk(
        String filing,
        List<SentParty> parties,
        Findings found,
        Exchange exchange,
        Counters counters) {
      if (parties.stream().allMatch(party -> party.body().isTombstone())) {
        return;
      }
      int[] numbers = found.search.next(parties, found.slots, found.plain);
      if (numbers.length == 0) {
        FilingLines.number(
            new FilingRoster(
                filing,
                found.slots,
                (one, other) -> RankedBody.of(one).beats(RankedBody.of(other))),
            parties,
            found.plain,
            (mention, epoch) -> send(mention, epoch, exchange));
        return;
      }
      counters.add(UNFINISHED, 1);
      long key = ShardLookup.keyOf(filing);
      exchange.send(Asked.CHANNEL, key, new Asked(filing, found.search));
      parties.forEach(it -> exchange.send(SentBody.PARTIES, key, messageOf(it)));
      found.plain.forEach(it -> exchange.send(SentBody.PLAIN_PARTIES, key, messageOf(it)));
      found.slots.forEach(it -> exchange.send(FoundSlot.CHANNEL, key, new FoundSlot(filing, it)));
      for (int number : numbers) {
        PartyId id = new PartyId(filing, number);
        id.storedIds().forEach(it -> exchange.send(FoundSlot.REQUESTS, ShardLookup.keyOf(it), id));
      }
    }
  }

  private record ReportSlotsStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return carried().reads(FoundSlot.REQUESTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      forward(SentBody.PARTIES, exchange);
      forward(SentBody.PLAIN_PARTIES, exchange);
      forward(FoundSlot.CHANNEL, exchange);
      forward(Asked.CHANNEL, exchange);
      LongSet asked = new LongOpenHashSet();
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
      exchange.forEachKey(
          FoundSlot.REQUESTS,
          (key, ids) -> {
            asked.add(key);
            exchange.budget().reserve(2 * Long.BYTES);
            for (PartyId id : ids) {
              for (String stored : id.storedIds()) {
                if (ShardLookup.keyOf(stored) == key) {
                  PartySlot.find(id, stored, lookup).ifPresent(slot -> report(id, slot, exchange));
                }
              }
            }
          });
      forwardOthers(
          exchange,
          (key, sent) -> {
            if (asked.contains(key)) {
              reportUnstored(sent, exchange);
            }
          });
    }

    private static void reportUnstored(SentBody sent, Exchange exchange) {
      Mention body = ShardLookup.mentionOf(sent.body());
      if (body.isWithdrawal()) {
        NumberNotes.idOf(body).ifPresent(id -> report(id, PartySlot.ofNote(id, body), exchange));
      }
      // A withdrawal bears only on later epochs, which a replay has in the same pass.
      if (body.isWithdrawal() ? sent.epoch() > 0 : !body.isTombstone()) {
        PartyId.parse(body.id())
            .ifPresent(
                id -> exchange.send(SentBody.PLAIN_PARTIES, ShardLookup.keyOf(id.filing()), sent));
      }
    }

    private static void report(PartyId id, PartySlot slot, Exchange exchange) {
      exchange.send(
          FoundSlot.CHANNEL, ShardLookup.keyOf(id.filing()), new FoundSlot(id.filing(), slot));
    }
  }
}
