package coref.inference.hierarchy;

import static coref.inference.People.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.People;
import coref.inference.rows.Ids;
import coref.model.Summary;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LineageTest {
  private static final Summary MENTION = MODEL.summarize(new People(0).mention("m", 0, 0));

  @Test
  void theLargestPartOfASplitKeepsTheId() {
    StoredEntity old = stored(7, true, parts(7, 5, 0));
    Lineage lineage =
        new Lineage(List.of(old), List.of(whole(parts(7, 2, 0)), whole(parts(7, 3, 0))));
    assertThat(lineage.forebear(0)).isNull();
    assertThat(lineage.forebear(1)).isSameAs(old);
    assertThat(lineage.retired()).isEmpty();
  }

  @Test
  void aMergeCountsTheMentionsThatUsersHaveSeen() {
    StoredEntity grown = stored(1, true, join(parts(1, 2, 0), parts(1, 9, 1)));
    StoredEntity known = stored(2, true, parts(2, 3, 0));
    StoredEntity unseen = stored(3, false, parts(3, 20, 0));
    Whole all = whole(join(join(grown.parts(), known.parts()), unseen.parts()));
    Lineage lineage = new Lineage(List.of(grown, known, unseen), List.of(all));
    assertThat(lineage.forebear(0)).isSameAs(known);
    assertThat(lineage.retired())
        .containsExactly(new Lineage.Retired(grown, 2), new Lineage.Retired(unseen, 2));
  }

  @Test
  void anIdWithNoMentionsLeftHasNoSuccessor() {
    StoredEntity emptied = stored(4, true, parts(4, 1, 0));
    assertThat(new Lineage(List.of(emptied), List.of()).retired())
        .containsExactly(new Lineage.Retired(emptied, Ids.NONE));
  }

  private static StoredEntity stored(long id, boolean published, List<Part> parts) {
    return new StoredEntity(
        id, StoredEntity.row(parts, whole(parts).summary(), published, 1), MODEL, 1);
  }

  private static Whole whole(List<Part> parts) {
    return Whole.of(parts, MODEL);
  }

  private static List<Part> parts(long entity, int count, int fresh) {
    return Collections.nCopies(count, Part.mention(entity, 0, MENTION, fresh));
  }

  private static List<Part> join(List<Part> some, List<Part> others) {
    return Stream.concat(some.stream(), others.stream()).toList();
  }
}
