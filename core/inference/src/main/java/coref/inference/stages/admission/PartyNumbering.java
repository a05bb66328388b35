package coref.inference.stages.admission;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The stages that give ids to the parties of one-line filings, after a {@link ReadMentionsStage}
 * that has met any. They hand its other messages on, so the next stage sees only mentions with ids.
 *
 * <p>No table lists a filing's parties. Its numbers are dense, so the stages ask the ids {@code
 * FILING#1}, {@code FILING#2} and so on, until several in a row are unused, or as far as a {@link
 * PartyId#note} says. An id also answers with the plain mentions that this pass brings for it.
 */
final class PartyNumbering {

  /** About what a decoded slot takes beside its message. */
  private static final int SLOT_BYTES = 1024;

  private static final String UNFINISHED = "unfinished";

  private PartyNumbering() {}

  static void run(Workers workers) {
    for (int round = 0; workers.run(new NumberPartiesStage(round)).get(UNFINISHED) > 0; round++) {
      workers.run(new ReportSlotsStage());
    }
  }

  /** Those of {@link ReadMentionsStage} that are not about unnumbered parties. */
  private static Channels others() {
    Channel<?>[] others = {
      SentBody.CHANNEL,
      DetectCommonValuesStage.PartialSketch.CHANNEL,
      UpdateQuarantineStage.SUSPECTS
    };
    return new Channels().reads(others).maySend(others);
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

  /** Sends a note of the highest number that a task's plain mentions bring for each filing. */
  static final class NoteSender {
    private static final int MAX_FILINGS = 1024;

    private final Map<String, Integer> highest = new LinkedHashMap<>();
    private final Exchange exchange;

    NoteSender(Exchange exchange) {
      this.exchange = exchange;
    }

    void offer(PartyId id) {
      highest.merge(id.filing(), id.number(), Math::max);
      if (highest.size() == MAX_FILINGS) {
        flush();
      }
    }

    void flush() {
      highest.forEach((filing, number) -> send(new PartyId(filing, number).note(), 0, exchange));
      highest.clear();
    }
  }

  private static void send(Mention numbered, long epoch, Exchange exchange) {
    exchange.send(
        SentBody.CHANNEL,
        ShardLookup.keyOf(numbered.id()),
        new SentBody(epoch, RankedBody.rowOf(numbered)));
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

  /** It may also be a plain mention, or in a replay the tombstone of a numbered party. */
  @SuppressWarnings("ArrayRecordComponent") // Parties are never compared for equality.
  private record Party(long epoch, PartyId id, Mention body, byte[] row, boolean isPlain) {
    static Party of(SentBody sent, boolean isPlain) {
      Mention body = ShardLookup.mentionOf(sent.body());
      return new Party(
          sent.epoch(), PartyId.parse(body.id()).orElseThrow(), body, sent.body(), isPlain);
    }
  }

  /** Numbers each filing whose slots are all known, and asks for more slots of the others. */
  private record NumberPartiesStage(int round) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return others()
          .reads(SentBody.PARTIES, FoundSlot.CHANNEL, SentBody.PLAIN_PARTIES)
          .maySend(SentBody.PARTIES, FoundSlot.REQUESTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      forwardOthers(exchange, (key, sent) -> {});
      Map<String, List<PartySlot>> slots = new HashMap<>();
      exchange.forEach(
          FoundSlot.CHANNEL,
          (key, found) -> {
            slots.computeIfAbsent(found.filing, absent -> new ArrayList<>()).add(found.slot);
            exchange.budget().reserve(SLOT_BYTES);
          });
      Map<String, List<Party>> plain = new HashMap<>();
      exchange.forEach(
          SentBody.PLAIN_PARTIES,
          (key, sent) -> {
            Party party = Party.of(sent, /* isPlain= */ true);
            plain.computeIfAbsent(party.id.filing(), absent -> new ArrayList<>()).add(party);
            exchange.budget().reserve(SLOT_BYTES);
          });
      exchange.forEachKey(
          SentBody.PARTIES,
          (key, sent) ->
              sent.stream()
                  .map(one -> Party.of(one, /* isPlain= */ false))
                  .collect(groupingBy(party -> party.id.filing(), TreeMap::new, toList()))
                  .forEach(
                      (filing, parties) ->
                          numberOrAsk(
                              filing,
                              parties,
                              plain.getOrDefault(filing, List.of()),
                              slots.getOrDefault(filing, List.of()),
                              exchange,
                              counters)));
    }

    private void numberOrAsk(
        String filing,
        List<Party> parties,
        List<Party> plain,
        List<PartySlot> slots,
        Exchange exchange,
        Counters counters) {
      if (parties.stream().allMatch(party -> party.body.isTombstone())) {
        return;
      }
      int places = parties.stream().mapToInt(party -> party.id.number()).max().orElseThrow();
      long lastUsed =
          LongStream.concat(
                  slots.stream().mapToLong(PartySlot::highestNumber),
                  plain.stream().mapToLong(party -> party.id.number()))
              .max()
              .orElse(0);
      if (round > 0 && lastUsed + PartyId.UNUSED_IN_A_ROW <= reach(places, round - 1)) {
        number(new FilingRoster(filing, slots), withPlain(parties, plain), exchange);
        return;
      }
      counters.add(UNFINISHED, 1);
      for (Party party : parties) {
        exchange.send(
            SentBody.PARTIES, ShardLookup.keyOf(filing), new SentBody(party.epoch, party.row));
      }
      for (int number = PartyId.GAP_NOTE; number <= reach(places, round); number++) {
        PartyId id = new PartyId(filing, number);
        exchange.send(FoundSlot.REQUESTS, ShardLookup.keyOf(id.format()), id);
      }
    }

    /**
     * How many numbers a round asks for. The first leaves room for a few parties that have left.
     */
    private static long reach(int places, int round) {
      return (long) (places - 1 + PartyId.ALWAYS_ASKED) << (2 * round);
    }

    /** A plain mention that may have come in one of the lines is no earlier state of the filing. */
    private static List<Party> withPlain(List<Party> parties, List<Party> plain) {
      if (plain.isEmpty()) {
        return parties;
      }
      Set<Long> mixedEpochs =
          parties.stream()
              .filter(it -> !it.body.isTombstone() && PartyId.isBesideNumberedParty(it.body))
              .map(Party::epoch)
              .collect(toSet());
      return Stream.concat(
              parties.stream(), plain.stream().filter(it -> !mixedEpochs.contains(it.epoch)))
          .toList();
    }

    /** A replay follows the order of the first epochs, each of which numbered before it erased. */
    private static void number(FilingRoster roster, List<Party> parties, Exchange exchange) {
      Map<Party, List<Party>> byVersion =
          new TreeMap<>(
              Comparator.comparingLong(Party::epoch)
                  .thenComparing(it -> it.body.isTombstone())
                  .thenComparingLong(it -> it.body.revision())
                  .thenComparing(Party::isPlain)
                  // The longest first, so that a shorter one of its revision is seen to leave
                  // somebody out.
                  .thenComparingInt(it -> it.isPlain ? 0 : -PartyId.markOf(it.body)));
      parties.forEach(
          party -> byVersion.computeIfAbsent(party, absent -> new ArrayList<>()).add(party));
      byVersion.forEach(
          (first, version) -> {
            if (first.body.isTombstone()) {
              version.forEach(erased -> roster.erase(erased.id.number()));
              return;
            }
            if (first.isPlain()) {
              version.sort(Comparator.comparing(Party::row, Arrays::compareUnsigned));
              version.forEach(plain -> roster.put(plain.id.number(), plain.body));
              return;
            }
            for (NavigableMap<Integer, Mention> line : linesOf(version)) {
              roster.add(line, mention -> send(mention, first.epoch, exchange));
            }
          });
    }

    /** A place may have several bodies of one revision. The n-th of each place make a line. */
    private static List<NavigableMap<Integer, Mention>> linesOf(List<Party> version) {
      version.sort(Comparator.comparing(Party::row, Arrays::compareUnsigned));
      List<NavigableMap<Integer, Mention>> lines = new ArrayList<>();
      Map<Integer, Integer> bodiesByPlace = new HashMap<>();
      for (int i = 0; i < version.size(); i++) {
        Party party = version.get(i);
        if (i == 0 || !Arrays.equals(party.row, version.get(i - 1).row)) {
          int line = bodiesByPlace.merge(party.id.number(), 1, Integer::sum) - 1;
          if (line == lines.size()) {
            lines.add(new TreeMap<>());
          }
          lines.get(line).put(party.id.number(), party.body);
        }
      }
      return lines;
    }
  }

  private record ReportSlotsStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return others()
          .reads(SentBody.PARTIES, FoundSlot.REQUESTS)
          .maySend(SentBody.PARTIES, FoundSlot.CHANNEL, SentBody.PLAIN_PARTIES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      forward(SentBody.PARTIES, exchange);
      LongSet asked = new LongOpenHashSet();
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
      exchange.forEachKey(
          FoundSlot.REQUESTS,
          (key, ids) -> {
            asked.add(key);
            exchange.budget().reserve(2 * Long.BYTES);
            for (PartyId id : ids) {
              PartySlot.find(id, lookup).ifPresent(slot -> report(id, slot, exchange));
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
        PartyId.ofNote(body).ifPresent(id -> report(id, PartySlot.ofNote(body), exchange));
      } else if (!body.isTombstone()) {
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
