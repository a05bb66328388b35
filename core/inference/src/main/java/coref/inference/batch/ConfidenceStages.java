package coref.inference.batch;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.inference.confidence.EntityCuts;
import coref.inference.context.ModelStore;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import coref.model.Summary;
import coref.model.tuning.Odds;

/** Fills {@link InferenceTables#CONFIDENCES} after a batch job. */
final class ConfidenceStages {
  /** A mention's confidence, in hundredths. */
  private static final Channel<Integer> CONFIDENCES =
      Channel.of("confidences", (hundredths, out) -> out.varint(hundredths), ByteReader::count);

  private ConfidenceStages() {}

  static void run(Workers workers, ModelStore models, ResolutionState resolution) {
    String address = resolution.model().address();
    workers.run(new SendMembersStage(resolution.generation(), models, address));
    workers.run(new CutEntitiesStage(resolution.generation(), models, address));
    workers.run(new StoreConfidencesStage());
  }

  /** Null if the mention stands alone, or if the stages have not run. */
  static Double confidenceOf(long handle, RowReader rows) {
    byte[] row = rows.get(InferenceTables.CONFIDENCES, handle);
    return row == null ? null : row[0] / 100.0;
  }

  /** A mention of an entity. It has a summary only if the entity's row has none for it. */
  private record Member(long handle, long page, byte[] packed) {
    static final Channel<Member> CHANNEL =
        Channel.of(
            "members_to_judge",
            (it, out) -> out.fixed64(it.handle).fixed64(it.page).bytes(it.packed),
            in -> new Member(in.fixed64(), in.fixed64(), in.bytes()));

    Summary summary(StoredEntity entity, Model model) {
      return page == EntityIds.NONE
          ? entity.units().stream()
              .filter(unit -> unit.handle() == handle)
              .findAny()
              .orElseThrow()
              .summary()
          : model.read(new ByteReader(packed));
    }
  }

  /** At a mention's shard: sends it to its entity's home. */
  private record SendMembersStage(int generation, ModelStore models, String modelAddress)
      implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(Member.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      Model model = models.load(modelAddress);
      shard.scan(
          lookup.tables().assignments(),
          (handle, row) -> {
            Assignment at = Assignment.fromRow(row);
            byte[] packed =
                at.page() == EntityIds.NONE
                    ? new byte[0]
                    : MoveUnit.pack(model.summarize(lookup.effectiveMention(handle)));
            exchange.send(Member.CHANNEL, at.entity(), new Member(handle, at.page(), packed));
            return true;
          });
    }
  }

  /** At an entity's home: answers each of its mentions with its confidence, in hundredths. */
  private record CutEntitiesStage(int generation, ModelStore models, String modelAddress)
      implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(Member.CHANNEL).sends(CONFIDENCES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Model model = models.load(modelAddress);
      InferenceTables tables = InferenceTables.of(generation);
      exchange.forEachKey(
          Member.CHANNEL,
          (id, members) -> {
            if (members.size() == 1) {
              return;
            }
            StoredEntity entity = new StoredEntity(id, shard.get(tables.entities(), id), model, 0);
            EntityCuts cuts = new EntityCuts(entity, model);
            for (Member member : members) {
              double probability =
                  cuts.probability(member.handle, member.page, member.summary(entity, model));
              exchange.send(
                  CONFIDENCES, member.handle, (int) Math.round(100 * Odds.confidence(probability)));
            }
          });
    }
  }

  private record StoreConfidencesStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(CONFIDENCES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          CONFIDENCES,
          (handle, sent) ->
              shard.put(InferenceTables.CONFIDENCES, handle, new byte[] {sent.get(0).byteValue()}));
    }
  }
}
