package coref.distributor.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.MentionConstraints;
import coref.store.export.ExportFile;
import java.util.ArrayList;
import java.util.List;

/**
 * The stages that store an export's assignments, redirects, decisions, bindings or quarantine,
 * after its mentions.
 */
final class RowImporter {
  static final String BAD_ASSIGNMENTS = "bad_assignments";

  /** How many sides of merges an export from before the histories of ids has. */
  static final String MERGE_SIDES = "merge_sides_imported";

  /** The load of every restored row of a table. Any new load outranks it. */
  static final long RESTORED_LOAD = 1;

  private RowImporter() {}

  /** Sends each line to the shard of its key. */
  record SendRowsStage(ExportFile kind, StagedChunkInput chunks) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      chunks.forEachLine(shard.index(), shard.sharding().shards(), in -> send(in, exchange));
    }

    private void send(ByteReader in, Exchange exchange) {
      switch (kind) {
        case ASSIGNMENTS -> {
          String id = in.string();
          exchange
              .send(MessageChannels.IMPORTED_ASSIGNMENTS, ShardLookup.keyOf(id))
              .string(id)
              .fixed64(in.fixed64());
        }
        case QUARANTINE -> {
          String id = in.string();
          exchange
              .send(MessageChannels.IMPORTED_QUARANTINE, ShardLookup.keyOf(id))
              .string(id)
              .string(in.string());
        }
        case BINDINGS -> {
          String id = in.string();
          exchange
              .send(MessageChannels.BOUND_MENTIONS, ShardLookup.keyOf(id))
              .string(id)
              .longs(in.longs());
        }
        case LOADED -> {
          String id = in.string();
          exchange
              .send(MessageChannels.MENTIONS, ShardLookup.keyOf(id))
              .string(id)
              .varint(in.varint())
              .varint(in.varint())
              .varint(in.varint());
        }
        case FORMER_IDS -> {
          String id = in.string();
          exchange
              .send(MessageChannels.IMPORTED_FORMER_IDS, ShardLookup.keyOf(id))
              .string(id)
              .bytes(in.bytes());
        }
        case REDIRECTS ->
            exchange.send(MessageChannels.IMPORTED_REDIRECTS, in.fixed64()).bytes(in.bytes());
        case ID_HISTORIES ->
            exchange.send(MessageChannels.IMPORTED_ID_HISTORIES, in.fixed64()).bytes(in.bytes());
        case DECISIONS ->
            exchange
                .send(MessageChannels.IMPORTED_DECISION_STATES, DecisionStore.FIRST_KEY)
                .bytes(in.bytes());
        default -> throw new IllegalArgumentException(kind + " are bodies of mentions");
      }
    }
  }

  record MarkLoadedStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, ResolutionState.EMPTY);
      exchange.forEach(
          MessageChannels.MENTIONS,
          (key, in) -> {
            long handle = lookup.handleOf(in.string());
            boolean guarded = in.varint() == 1;
            boolean revisioned = in.varint() == 1;
            boolean substitute = in.varint() == 1;
            byte[] stored = shard.get(InferenceTables.MENTIONS, handle);
            if (stored != null) {
              ByteWriter row = new ByteWriter();
              ShardLookup.mentionOf(stored)
                  .inLoad(substitute ? 0 : RESTORED_LOAD, guarded, revisioned)
                  .writeTo(row);
              shard.put(InferenceTables.MENTIONS, handle, row.toBytes());
            }
          });
    }
  }

  /** Each note is the id of a decision that is revoked. */
  record ListRevokedStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            DecisionState state = DecisionState.fromRow(row);
            if (!state.isActive()) {
              counters.addPayload(new ByteWriter().string(state.decision().id()).toBytes());
            }
            return true;
          });
    }
  }

  /** Each note is the highest ticket of a shard's decision states. */
  record StoreRowsStage() implements Stage {
    private record ImportedAssignment(String mention, long entity) {}

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, ResolutionState.EMPTY);
      exchange.forEachKey(
          MessageChannels.IMPORTED_ASSIGNMENTS,
          in -> new ImportedAssignment(in.string(), in.fixed64()),
          (key, lines) -> lines.forEach(line -> assign(line, lookup, shard, counters)));
      exchange.forEach(
          MessageChannels.IMPORTED_REDIRECTS,
          (retired, in) -> shard.put(InferenceTables.REDIRECTS, retired, in.bytes()));
      exchange.forEach(
          MessageChannels.IMPORTED_ID_HISTORIES,
          (id, in) -> shard.put(InferenceTables.ID_HISTORIES, id, in.bytes()));
      exchange.forEach(
          MessageChannels.IMPORTED_FORMER_IDS,
          (key, in) -> {
            long handle = lookup.handleOf(in.string());
            FormerIds ids = FormerIds.fromRow(in.bytes());
            if (lookup.assignment(handle) != null) {
              ids.store(shard, handle);
              counters.add(
                  MERGE_SIDES, ids.periods().stream().filter(it -> it.until() == 0).count());
            }
          });
      exchange.forEach(
          MessageChannels.IMPORTED_QUARANTINE,
          (key, in) -> quarantine(lookup.handleOf(in.string()), in.string(), shard));
      exchange.forEach(
          MessageChannels.BOUND_MENTIONS,
          (key, in) -> bind(lookup.handleOf(in.string()), in.longs(), shard));
      List<DecisionState> states = new ArrayList<>();
      exchange.forEach(
          MessageChannels.IMPORTED_DECISION_STATES,
          (storeKey, in) -> states.add(DecisionState.fromRow(in.bytes())));
      counters.addPayload(new ByteWriter().varint(DecisionStages.restore(states, shard)).toBytes());
    }

    private static void bind(long handle, long[] ends, Shard shard) {
      if (shard.get(InferenceTables.MENTIONS, handle) != null) {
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
