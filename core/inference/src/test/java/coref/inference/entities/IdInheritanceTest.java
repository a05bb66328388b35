package coref.inference.entities;

import static coref.inference.TestPopulation.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.TestPopulation;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Summary;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class IdInheritanceTest {
  private static final Summary MENTION = MODEL.summarize(new TestPopulation(0).mention("m", 0, 0));

  @Test
  void theLargestPartOfASplitKeepsTheId() {
    StoredEntity old = stored(7, true, parts(7, 5, 0));
    IdInheritance inheritance =
        new IdInheritance(List.of(old), List.of(whole(parts(7, 2, 0)), whole(parts(7, 3, 0))));
    assertThat(inheritance.predecessor(0)).isNull();
    assertThat(inheritance.predecessor(1)).isSameAs(old);
    assertThat(inheritance.retired()).isEmpty();
  }

  @Test
  void aMergeCountsTheMentionsThatUsersHaveSeen() {
    StoredEntity grown = stored(1, true, join(parts(1, 2, 0), parts(1, 9, 1)));
    StoredEntity known = stored(2, true, parts(2, 3, 0));
    StoredEntity unseen = stored(3, false, parts(3, 20, 0));
    UnpackedEntity all = whole(join(join(grown.units(), known.units()), unseen.units()));
    IdInheritance inheritance = new IdInheritance(List.of(grown, known, unseen), List.of(all));
    assertThat(inheritance.predecessor(0)).isSameAs(known);
    assertThat(inheritance.retired()).containsExactly(grown, unseen);
  }

  @Test
  void anEntityWithNoMentionsLeftIsRetired() {
    StoredEntity emptied = stored(4, true, parts(4, 1, 0));
    assertThat(new IdInheritance(List.of(emptied), List.of()).retired()).containsExactly(emptied);
  }

  private static StoredEntity stored(long id, boolean published, List<MoveUnit> parts) {
    return new StoredEntity(
        id, StoredEntity.row(parts, whole(parts).summary(), published, 1), MODEL, 1);
  }

  private static UnpackedEntity whole(List<MoveUnit> parts) {
    return UnpackedEntity.of(parts, MODEL);
  }

  private static List<MoveUnit> parts(long entity, int count, int fresh) {
    return Collections.nCopies(count, MoveUnit.mention(entity, 0, MENTION, fresh));
  }

  private static List<MoveUnit> join(List<MoveUnit> some, List<MoveUnit> others) {
    return Stream.concat(some.stream(), others.stream()).toList();
  }
}
