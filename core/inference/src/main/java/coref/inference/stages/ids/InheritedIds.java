package coref.inference.stages.ids;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.schema.Assignment;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import java.util.List;

/**
 * Keeps the ids that an earlier release gave with their entities. Its rule could leave an id with
 * an entity that the {@link IdRule} does not let it open, such as the smaller part of a split, and
 * the entity would lose that id when it was next judged. So the mentions that are elsewhere forget
 * the id. See journal/one-rule-for-ids.md.
 */
final class InheritedIds {
  /** To an id: the handle of a mention that it has named, and that another entity has. */
  private static final Channel<Long> FORMER_MEMBERS = Channel.ofLong("former_members");

  /** To a mention: an id that it has to forget. */
  private static final Channel<Long> FORGOTTEN_IDS = Channel.ofLong("forgotten_ids");

  private static final String FORGOTTEN = "forgotten_ids";

  private InheritedIds() {}

  /** Reads the ids' histories. Returns whether a mention has forgotten one, which outdates them. */
  static boolean keepWithTheirEntities(Workers workers, int generation) {
    workers.run(new SendFormerMembersStage(generation));
    workers.run(new JudgeInheritedIdsStage());
    return workers.run(new ForgetIdsStage()).get(FORGOTTEN) > 0;
  }

  private record SendFormerMembersStage(int generation) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(FORMER_MEMBERS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      shard.scan(
          InferenceTables.FORMER_IDS,
          (handle, row) -> {
            for (FormerId former : FormerIds.fromRow(row).periods()) {
              if (former.id() != Assignment.entityOf(lookup.assignment(handle))) {
                exchange.send(FORMER_MEMBERS, former.id(), handle);
              }
            }
            return true;
          });
    }
  }

  private record JudgeInheritedIdsStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(FORMER_MEMBERS).sends(FORGOTTEN_IDS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          FORMER_MEMBERS,
          (id, handles) -> {
            IdHistory history = IdHistory.of(shard, id);
            List<IdHistory.View> views = history.views();
            boolean isShown = !views.isEmpty() && views.get(views.size() - 1).size() > 0;
            if (isShown && IdRule.opens(history).successor() != id) {
              handles.forEach(handle -> exchange.send(FORGOTTEN_IDS, handle, id));
            }
          });
    }
  }

  private record ForgetIdsStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(FORGOTTEN_IDS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          FORGOTTEN_IDS,
          (handle, forgotten) -> {
            FormerIds ids = FormerIds.of(shard, handle);
            List<FormerId> kept =
                ids.periods().stream().filter(it -> !forgotten.contains(it.id())).toList();
            new FormerIds(ids.since(), kept).store(shard, handle);
            counters.add(FORGOTTEN, 1);
          });
    }
  }
}
