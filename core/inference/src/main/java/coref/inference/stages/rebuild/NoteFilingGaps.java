package coref.inference.stages.rebuild;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.inference.stages.filings.NumberNotes;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/** Stores the {@link NumberNotes} that a record of version 0.4.0 or earlier lacks. */
public final class NoteFilingGaps {
  private static final Channel<String> PARTY_IDS =
      Channel.of("stored_party_ids", (id, out) -> out.string(id), in -> in.string());

  private static final Channel<byte[]> NOTES =
      Channel.of("gap_notes", (body, out) -> out.bytes(body), in -> in.bytes());

  private NoteFilingGaps() {}

  public static Counters run(Workers workers) {
    workers.run(new SendPartyIdsStage());
    workers.run(new FindGapsStage());
    return workers.run(new StoreGapNotesStage());
  }

  private record SendPartyIdsStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(PARTY_IDS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(InferenceTables.MENTIONS, (handle, row) -> send(ShardLookup.idOf(row), exchange));
      shard.scan(InferenceTables.ERASED, (handle, row) -> send(ShardLookup.idOf(row), exchange));
      shard.scan(
          InferenceTables.WITHDRAWALS, (handle, row) -> send(ShardLookup.idOf(row), exchange));
    }

    private static boolean send(String id, Exchange exchange) {
      PartyId.parse(id)
          .ifPresent(party -> exchange.send(PARTY_IDS, ShardLookup.keyOf(party.filing()), id));
      return true;
    }
  }

  private record FindGapsStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(PARTY_IDS).sends(NOTES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          PARTY_IDS,
          (key, ids) ->
              ids.stream()
                  .map(id -> PartyId.parse(id).orElseThrow())
                  .collect(
                      groupingBy(
                          PartyId::filing,
                          TreeMap::new,
                          mapping(PartyId::number, toCollection(TreeSet::new))))
                  .forEach(
                      (filing, numbers) ->
                          NumberNotes.ofGaps(filing, numbers).forEach(it -> send(it, exchange))));
    }

    private static void send(Mention note, Exchange exchange) {
      ByteWriter body = new ByteWriter();
      note.writeTo(body);
      exchange.send(NOTES, ShardLookup.keyOf(note.id()), body.toBytes());
    }
  }

  private record StoreGapNotesStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(NOTES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
      exchange.forEach(
          NOTES,
          (key, body) -> AdmitMentionsStage.admitAll(key, List.of(body), shard, lookup, counters));
    }
  }
}
