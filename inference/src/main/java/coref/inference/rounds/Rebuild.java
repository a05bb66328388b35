package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.hierarchy.StoredEntity;
import coref.inference.rounds.Owner.SuperEntity;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import java.util.List;

/** Builds the entities that {@link Mirror} describes, and tallies their score. Nothing is moved. */
record Rebuild(Context context) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Owner owner = new Owner(context, shard, mail);
    Revision.receive(mail)
        .drain(
            (id, revisions) -> {
              StoredEntity stored = owner.load(id);
              StoredEntity entity = stored == null ? new StoredEntity(id, true, List.of()) : stored;
              owner.discount(entity);
              List<Part> parts = Revision.remaining(entity, revisions, owner.model(), mail);
              parts.addAll(Revision.placed(id, revisions, owner.model(), mail));
              List<List<Part>> start = parts.isEmpty() ? List.of() : List.of(parts);
              owner.keep(new SuperEntity(id, List.of(entity), start, true, key -> false));
            });
    owner.report(tally);
  }
}
