package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.hierarchy.StoredEntity;
import coref.inference.hierarchy.Whole;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import java.util.List;

/** Builds the entities that {@link Mirror} describes, and tallies their score. Nothing is moved. */
record Rescore(Context context) implements Stage {
  /** How many of the entities had no row yet. */
  static final String CREATED = "created";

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
