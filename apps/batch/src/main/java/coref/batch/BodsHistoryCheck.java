package coref.batch;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * Refuses files of BODS that lack statements which were loaded before. A company's relations follow
 * from all its statements, so the new ones alone would give wrong owners. It hears the files, and
 * then compares them with what is stored. See journal/relations-in-a-delta.md.
 */
public final class BodsHistoryCheck {
  private final Set<String> parties = new HashSet<>();

  /** The subjects of relationships that the interested party has to hold. */
  private final Set<String> subjects = new HashSet<>();

  private final LongSet stated = new LongOpenHashSet();

  public void add(Mention party) {
    parties.add(party.id());
    for (Relation relation : RelationJson.of(party)) {
      stated.add(key(party.id(), relation));
      if (relation.outgoing()) {
        subjects.add(relation.other());
      }
    }
  }

  /** The same at both ends. It leaves out the end date, which a later statement may set. */
  private static long key(String holder, Relation relation) {
    if (relation.outgoing()) {
      return key(relation.other(), relation.reversed(holder));
    }
    Relation.Terms it = relation.terms();
    Relation.Terms open =
        new Relation.Terms(it.share(), it.minShare(), it.maxShare(), it.start(), null, it.role());
    return Hashes.of(holder + "\n" + new Relation(relation.other(), false, relation.kind(), open));
  }

  /** Those of the stored mentions that have to be judged, once all parties are added. */
  public Set<String> ids() {
    Set<String> ids = new HashSet<>(parties);
    ids.addAll(subjects);
    return ids;
  }

  /** Ask it of a snapshot that has all that was sent before. */
  public boolean wouldBeWrong(Mention stored) {
    return parties.contains(stored.id())
        ? losesRelations(stored)
        : subjects.contains(stored.id()) && holdsOwners(stored);
  }

  /** Refuses the files if these are the ids of any that would be wrong. */
  public static void requireNone(Set<String> ids) {
    if (!ids.isEmpty()) {
      throw new BadInputException(
          ("the input lacks earlier statements about stored parties (%d, such as %s), whose owners"
                  + " would be wrong. Put the earlier and the new statements in one file, or pass"
                  + " --yes to load it as it is")
              .formatted(ids.size(), Collections.min(ids)));
    }
  }

  /** A mention with a revision keeps its body, since the files' row has none. */
  private boolean losesRelations(Mention old) {
    return old.revision() == 0
        && RelationJson.of(old).stream().anyMatch(it -> !stated.contains(key(old.id(), it)));
  }

  /** The files cannot end or change a relation of a subject that they do not send. */
  private static boolean holdsOwners(Mention subject) {
    return RelationJson.of(subject).stream().anyMatch(it -> !it.outgoing());
  }
}
