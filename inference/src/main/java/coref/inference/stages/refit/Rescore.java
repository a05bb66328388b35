package coref.inference.stages.refit;

import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Channels;
import coref.inference.subentities.Part;
import coref.inference.subentities.Whole;
import coref.inference.superentities.Owner;
import coref.inference.superentities.SuperEntity;
import coref.inference.updates.Revision;
import java.util.List;

/** Builds the entities that {@link Mirror} describes, and tallies their score. Nothing is moved. */
public record Rescore(Context context) implements Stage {
  /** How many of the entities had no row yet. */
  public static final String CREATED = "created";

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Owner owner = new Owner(context, shard, mail);
    mail.byKey(
        Channels.REVISIONS,
        Revision::read,
        (id, revisions) -> {
          StoredEntity stored = owner.load(id);
          StoredEntity entity = stored == null ? StoredEntity.empty(id, owner.model()) : stored;
          tally.add(CREATED, stored == null ? 1 : 0);
          owner.discount(entity);
          List<Part> parts = Revision.remaining(entity, revisions, owner.model(), mail);
          parts.addAll(Revision.placed(entity, revisions, owner.model(), mail));
          List<Whole> start = parts.isEmpty() ? List.of() : List.of(Whole.of(parts, owner.model()));
          owner.keep(new SuperEntity(id, List.of(entity), start, true, Owner.NO_KEYS));
        });
    owner.report(tally);
  }
}
