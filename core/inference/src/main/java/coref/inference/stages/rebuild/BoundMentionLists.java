package coref.inference.stages.rebuild;

import static java.util.stream.Collectors.toSet;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionState;
import coref.model.factors.Bindings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives decisions on entities the ids of the mentions that a later snapshot has bound to them. A
 * replay of the log needs those, since it forms other entities than the log names.
 */
public final class BoundMentionLists {
  private static final Report<byte[]> LISTS = Report.ofBytes("bound_mention_lists");

  private static final int BOUND_MENTION = 0;
  private static final int STATE = 1;

  /** By the ends of the decisions. */
  private final Map<Long, List<String>> mentions = new HashMap<>();

  /** By the numbers of the decisions. */
  private final Map<Long, DecisionState> states = new HashMap<>();

  /** It reads only the record of the workers' snapshot. */
  public BoundMentionLists(Workers workers, List<DecisionEvent> events) {
    Set<Long> numbers = events.stream().map(it -> it.decision().number()).collect(toSet());
    for (byte[] note : workers.run(new ListBoundStage(numbers)).reports(LISTS)) {
      for (ByteReader in = new ByteReader(note); in.hasMore(); ) {
        if (in.count() == STATE) {
          states.put(in.fixed64(), DecisionState.fromRow(in.bytes()));
        } else {
          mentions.computeIfAbsent(in.fixed64(), end -> new ArrayList<>()).add(in.string());
        }
      }
    }
  }

  /**
   * A decision that was revoked since binds nothing. It loses its note then, and also if one of its
   * mentions was erased, as it did in the service.
   */
  public DecisionEvent addTo(DecisionEvent event) {
    long number = event.decision().number();
    DecisionEvent.Attribution by = event.attribution();
    DecisionState state = states.get(number);
    // The erasure of all its mentions deletes a decision.
    DecisionState.Extent extent =
        state == null
            ? new DecisionState.Extent(0, 0, List.of(), /* erased= */ true)
            : state.extent();
    return new DecisionEvent(
        event.decision(),
        event.revokes(),
        state != null && state.isActive() && !extent.erased()
            ? by
            : new DecisionEvent.Attribution(by.ticket(), by.time(), by.author(), ""),
        mentions.getOrDefault(Bindings.secondSide(number), event.apart()),
        mentions.getOrDefault(number, List.of()),
        extent);
  }

  private record ListBoundStage(Set<Long> decisions) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ByteWriter out = new ByteWriter();
      shard.scan(
          InferenceTables.BINDINGS,
          (handle, row) -> {
            for (long end : new ByteReader(row).longs()) {
              if (decisions.contains(Bindings.decisionOf(end))) {
                out.varint(BOUND_MENTION)
                    .fixed64(end)
                    .string(new ShardLookup(shard, InferenceTables.of(0)).idAt(handle));
              }
            }
            return true;
          });
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            DecisionState state = DecisionState.fromRow(row);
            long number = state.decision().number();
            if (decisions.contains(number)) {
              out.varint(STATE).fixed64(number).bytes(state.withoutText().toRow());
            }
            return true;
          });
      counters.report(LISTS, out.toBytes());
    }
  }
}
