package coref.inference.entities;

import static coref.inference.TestPopulation.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.TestPopulation;
import coref.inference.schema.EntityIds;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Summary;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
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
    assertThat(inheritance.retired())
        .containsExactly(
            new IdInheritance.RetiredId(grown, 2), new IdInheritance.RetiredId(unseen, 2));
  }

  @Test
  void anIdWithNoMentionsLeftHasNoSuccessor() {
    StoredEntity emptied = stored(4, true, parts(4, 1, 0));
    assertThat(new IdInheritance(List.of(emptied), List.of()).retired())
        .containsExactly(new IdInheritance.RetiredId(emptied, EntityIds.NONE));
  }

  @Test
  void mentionsThatWereMergedAwayGetTheirIdBackEvenFromANewEntity() {
    StoredEntity host =
        holding(1, true, List.of(moved(2, 21, true), moved(2, 22, false)), 11, 12, 13, 21, 22);
    StoredEntity split = holding(9, false, List.of(moved(2, 23, false)), 23);
    IdInheritance inheritance =
        new IdInheritance(
            List.of(host, split),
            List.of(whole(some(host, 11, 12, 13)), whole(join(some(host, 21, 22), split.units()))));
    assertThat(inheritance.predecessor(0)).isSameAs(host);
    assertThat(inheritance.revived(1)).isEqualTo(2);
    assertThat(inheritance.retired()).containsExactly(new IdInheritance.RetiredId(split, 2));
    assertThat(inheritance.movedMentions(0)).isEmpty();
    assertThat(inheritance.movedMentions(1)).isEmpty();
  }

  @Test
  void anIdDoesNotLeaveWithMentionsThatItGainedInThisEpoch() {
    StoredEntity host =
        holding(1, true, List.of(moved(2, 21, false), moved(2, 22, false)), 11, 21, 22);
    IdInheritance inheritance =
        new IdInheritance(List.of(host), List.of(whole(some(host, 21, 22)), whole(some(host, 11))));
    assertThat(inheritance.predecessor(1)).isSameAs(host);
    assertThat(inheritance.revived(0)).as("another entity has that id").isEqualTo(EntityIds.NONE);
  }

  @Test
  void aRetiredIdThatGoesToAnotherEntityLeavesARowThatIsOtherwiseUnchanged() {
    StoredEntity host = holding(1, true, List.of(moved(2, 21, true)), 11, 21);
    StoredEntity split =
        holding(9, false, List.of(moved(2, 22, false), moved(2, 23, false)), 22, 23);
    IdInheritance inheritance =
        new IdInheritance(List.of(host, split), List.of(host.unpacked(), split.unpacked()));
    assertThat(inheritance.revived(1)).isEqualTo(2);
    assertThat(inheritance.holdsOtherIds(0)).isTrue();
    assertThat(inheritance.movedMentions(0)).containsExactly(moved(2, 21, false));
  }

  private static MovedMentions moved(long from, long handle, boolean holdsId) {
    return new MovedMentions(from, handle, EntityIds.NONE, 1, holdsId);
  }

  private static StoredEntity holding(
      long id, boolean published, List<MovedMentions> transfers, long... handles) {
    List<MoveUnit> parts =
        LongStream.of(handles)
            .mapToObj(handle -> MoveUnit.mention(id, handle, MENTION, 0))
            .toList();
    byte[] row = StoredEntity.row(parts, whole(parts).summary(), transfers, published, 1);
    return new StoredEntity(id, row, MODEL, 1);
  }

  private static List<MoveUnit> some(StoredEntity entity, long... handles) {
    return entity.units().stream()
        .filter(unit -> LongStream.of(handles).anyMatch(handle -> handle == unit.handle()))
        .toList();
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
