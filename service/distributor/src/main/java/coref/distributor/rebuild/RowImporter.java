package coref.distributor.rebuild;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.MentionConstraints;
import coref.store.export.ExportFile;
import coref.store.export.LoadFlags;
import java.util.ArrayList;
import java.util.List;

/**
 * The stages that store an export's assignments, redirects, decisions, bindings or quarantine,
 * after its mentions.
 */
final class RowImporter {
  static final Report<String> REVOKED = Report.ofString("revoked_decision_ids");
  static final Report<Long> HIGHEST_TICKET = Report.ofLong("highest_ticket");

  static final String BAD_ASSIGNMENTS = "bad_assignments";

  /** How many sides of merges an export from before the histories of ids has. */
  static final String MERGE_SIDES = "merge_sides_imported";

  /** How many histories of ids an export has. Those of a record before format 10 are empty. */
  static final String HISTORIES = "id_histories_imported";

  private static final Channel<byte[]> REDIRECTS = Channel.ofBytes("imported_redirects");

  private static final Channel<byte[]> ID_HISTORIES = Channel.ofBytes("imported_id_histories");

  private static final Channel<byte[]> DECISION_STATES =
      Channel.ofBytes("imported_decision_states");

  private RowImporter() {}

  private record ImportedAssignment(String mention, long entity) {
    static final Channel<ImportedAssignment> CHANNEL =
        Channel.of(
            "imported_assignments",
            (it, out) -> out.string(it.mention).fixed64(it.entity),
            in -> new ImportedAssignment(in.string(), in.fixed64()));
  }

  private record ImportedFormerIds(String mention, byte[] row) {
    static final Channel<ImportedFormerIds> CHANNEL =
        Channel.of(
            "imported_former_ids",
            (it, out) -> out.string(it.mention).bytes(it.row),
            in -> new ImportedFormerIds(in.string(), in.bytes()));
  }

  private record ImportedQuarantine(String mention, String error) {
    static final Channel<ImportedQuarantine> CHANNEL =
        Channel.of(
            "imported_quarantine",
            (it, out) -> out.string(it.mention).string(it.error),
            in -> new ImportedQuarantine(in.string(), in.string()));
  }

  private record ImportedBindings(String mention, long[] ends) {
    static final Channel<ImportedBindings> CHANNEL =
        Channel.of(
            "imported_bindings",
            (it, out) -> out.string(it.mention).longs(it.ends),
            in -> new ImportedBindings(in.string(), in.longs()));
  }

  private record ImportedLoad(
      String mention,
      boolean guarded,
      boolean revisioned,
      boolean substitute,
      boolean ambiguousFiling) {
    static final Channel<ImportedLoad> CHANNEL =
        Channel.of(
            "imported_loads",
            (it, out) ->
                out.string(it.mention)
                    .varint(it.guarded ? 1 : 0)
                    .varint(it.revisioned ? 1 : 0)
                    .varint(it.substitute ? 1 : 0)
                    .varint(it.ambiguousFiling ? 1 : 0),
            in ->
                new ImportedLoad(
                    in.string(),
                    in.varint() == 1,
                    in.varint() == 1,
                    in.varint() == 1,
                    in.varint() == 1));
  }

  /** Sends each line to the shard of its key. */
  record SendRowsStage(ExportFile kind, StagedChunkInput chunks) implements Stage {
    @Override
    public Channels channels() {
      return kind == ExportFile.LOADED
          ? new Channels().sends(ImportedLoad.CHANNEL)
          : new Channels()
              .sends(
                  ImportedAssignment.CHANNEL,
                  ImportedQuarantine.CHANNEL,
                  ImportedBindings.CHANNEL,
                  ImportedFormerIds.CHANNEL,
                  REDIRECTS,
                  ID_HISTORIES,
                  DECISION_STATES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      chunks.forEachLine(shard.index(), shard.sharding().shards(), in -> send(in, exchange));
    }

    private void send(ByteReader in, Exchange exchange) {
      switch (kind) {
        case ASSIGNMENTS -> {
          String id = in.string();
          exchange.send(
              ImportedAssignment.CHANNEL,
              ShardLookup.keyOf(id),
              new ImportedAssignment(id, in.fixed64()));
        }
        case QUARANTINE -> {
          String id = in.string();
          exchange.send(
              ImportedQuarantine.CHANNEL,
              ShardLookup.keyOf(id),
              new ImportedQuarantine(id, in.string()));
        }
        case BINDINGS -> {
          String id = in.string();
          exchange.send(
              ImportedBindings.CHANNEL,
              ShardLookup.keyOf(id),
              new ImportedBindings(id, in.longs()));
        }
        case LOADED -> {
          String id = in.string();
          exchange.send(
              ImportedLoad.CHANNEL,
              ShardLookup.keyOf(id),
              new ImportedLoad(
                  id, in.varint() == 1, in.varint() == 1, in.varint() == 1, in.varint() == 1));
        }
        case FORMER_IDS -> {
          String id = in.string();
          exchange.send(
              ImportedFormerIds.CHANNEL,
              ShardLookup.keyOf(id),
              new ImportedFormerIds(id, in.bytes()));
        }
        case REDIRECTS -> exchange.send(REDIRECTS, in.fixed64(), in.bytes());
        case ID_HISTORIES -> exchange.send(ID_HISTORIES, in.fixed64(), in.bytes());
        case DECISIONS -> exchange.send(DECISION_STATES, DecisionStore.FIRST_KEY, in.bytes());
        default -> throw new IllegalArgumentException(kind + " are bodies of mentions");
      }
    }
  }

  record MarkLoadedStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(ImportedLoad.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, ResolutionState.EMPTY);
      exchange.forEach(
          ImportedLoad.CHANNEL,
          (key, load) -> {
            long handle = lookup.handleOf(load.mention);
            byte[] stored = shard.get(InferenceTables.MENTIONS, handle);
            if (stored != null) {
              ByteWriter row = new ByteWriter();
              new LoadFlags(load.guarded, load.revisioned, load.substitute)
                  .restore(ShardLookup.mentionOf(stored))
                  .writeTo(row);
              shard.put(InferenceTables.MENTIONS, handle, row.toBytes());
              if (load.ambiguousFiling) {
                shard.put(InferenceTables.AMBIGUOUS_FILINGS, handle, new byte[0]);
              }
            }
          });
    }
  }

  /** Reports the id of a decision that is revoked. */
  record ListRevokedStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            DecisionState state = DecisionState.fromRow(row);
            if (!state.isActive()) {
              counters.report(REVOKED, state.decision().id());
            }
            return true;
          });
    }
  }

  /** Reports the highest ticket of a shard's decision states. */
  record StoreRowsStage() implements Stage {

    @Override
    public Channels channels() {
      return new Channels()
          .reads(
              ImportedAssignment.CHANNEL,
              ImportedQuarantine.CHANNEL,
              ImportedBindings.CHANNEL,
              ImportedFormerIds.CHANNEL,
              REDIRECTS,
              ID_HISTORIES,
              DECISION_STATES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, ResolutionState.EMPTY);
      exchange.forEachKey(
          ImportedAssignment.CHANNEL,
          (key, lines) -> lines.forEach(line -> assign(line, lookup, shard, counters)));
      exchange.forEach(
          REDIRECTS, (retired, row) -> shard.put(InferenceTables.REDIRECTS, retired, row));
      exchange.forEach(
          ID_HISTORIES,
          (id, row) -> {
            IdHistory history = IdHistory.fromRow(id, row);
            history.store(shard);
            counters.add(HISTORIES, history.views().isEmpty() ? 0 : 1);
          });
      exchange.forEach(
          ImportedFormerIds.CHANNEL,
          (key, line) -> {
            long handle = lookup.handleOf(line.mention);
            FormerIds ids = FormerIds.fromRow(line.row);
            if (lookup.assignment(handle) != null) {
              ids.store(shard, handle);
              counters.add(
                  MERGE_SIDES, ids.periods().stream().filter(it -> it.until() == 0).count());
            }
          });
      exchange.forEach(
          ImportedQuarantine.CHANNEL,
          (key, line) -> quarantine(lookup.handleOf(line.mention), line.error, shard));
      exchange.forEach(
          ImportedBindings.CHANNEL,
          (key, line) -> bind(lookup.handleOf(line.mention), line.ends, shard));
      List<DecisionState> states = new ArrayList<>();
      exchange.forEach(DECISION_STATES, (storeKey, row) -> states.add(DecisionState.fromRow(row)));
      counters.report(HIGHEST_TICKET, DecisionStages.restore(states, shard));
    }

    private static void bind(long handle, long[] ends, Shard shard) {
      if (shard.get(InferenceTables.MENTIONS, handle) != null
          || shard.get(InferenceTables.WITHDRAWALS, handle) != null) {
        MentionConstraints.putBindings(shard, handle, ends);
      }
    }

    /** It is tried again at the next request for a retry, like any other. */
    private static void quarantine(long handle, String error, Shard shard) {
      if (shard.get(InferenceTables.MENTIONS, handle) != null) {
        shard.put(InferenceTables.QUARANTINE, handle, new QuarantineEntry(0, error).toRow());
      }
    }

    private static void assign(
        ImportedAssignment line, ShardLookup lookup, Shard shard, Counters counters) {
      long handle = lookup.handleOf(line.mention);
      if (shard.get(InferenceTables.MENTIONS, handle) == null
          || lookup.assignment(handle) != null) {
        counters.add(BAD_ASSIGNMENTS, 1);
      } else {
        byte[] row = new Assignment(line.entity, EntityIds.NONE).toRow();
        shard.put(lookup.tables().assignments(), handle, row);
      }
    }
  }
}
