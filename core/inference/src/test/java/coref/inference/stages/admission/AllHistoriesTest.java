package coref.inference.stages.admission;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Admits every short history of commands on one id, in every order and grouping of arrival, and
 * judges it by the table in docs/architecture.md.
 */
final class AllHistoriesTest {
  private static final long NOT_SERVED = -1;

  private enum Kind {
    PLAIN,
    /** It has no number either, but notes the last one that was drawn before it. */
    PLAIN_NOTED,
    TICKET,
    TABLE,
    TABLE_WITH_REVISIONS,
    SHARED_IDS,
    WITHDRAW_SEEN,
    WITHDRAW_UP_TO,
    ERASE
  }

  private enum Party {
    ANN,
    ANN_MOVED,
    BOB
  }

  /** A command's number is its place in the history, from 1 on. */
  private record Op(Kind kind, Party party, long revision, long number) {
    Op at(long place) {
      return new Op(kind, party, revision, place);
    }

    boolean isSend() {
      return party != null;
    }

    long numberSent() {
      return kind == Kind.PLAIN || kind == Kind.PLAIN_NOTED ? 0 : number;
    }

    Mention logged() {
      return switch (kind) {
        case PLAIN -> body();
        case PLAIN_NOTED -> body().withAfterTicket(number - 1);
        case TICKET -> body().withTicket(number);
        case TABLE -> body().inLoad(number, true, false);
        case TABLE_WITH_REVISIONS -> body().inLoad(number, true, true);
        case SHARED_IDS -> body().inLoad(number, false, revision > 0);
        case WITHDRAW_SEEN -> Mention.withdrawal(OneIdShard.ID, revision, number);
        case WITHDRAW_UP_TO -> Mention.withdrawal(OneIdShard.ID, revision, Mention.LAST_TICKET);
        case ERASE -> Mention.tombstone(OneIdShard.ID);
      };
    }

    Mention body() {
      boolean isBob = party == Party.BOB;
      Map<String, String> attrs =
          Map.of(
              "birth_date",
              isBob ? "1988-05-06" : "1970-01-02",
              "address",
              party.ordinal() + " Mill Road");
      String name = isBob ? "Bob Day" : "Ann Lee";
      return new Mention(
          OneIdShard.ID, null, Mention.Type.PERSON, name, attrs, null, revision, Map.of());
    }
  }

  private final OneIdShard.Transitions<Op> transitions = new OneIdShard.Transitions<>(Op::logged);

  /** The first history that breaks each rule. */
  private final Map<String, List<Op>> broken = new TreeMap<>();

  private int histories;

  @Test
  void everyHistoryOfThreeCommandsKeepsTheRules() {
    extend(List.of(), 3, kindsOf(Party.values()));

    assertThat(broken).isEmpty();
    assertThat(histories).isGreaterThan(20_000);
  }

  /** Only those with a withdrawal, and without a second body of the same person. */
  @Test
  @Tag("slow")
  void soDoesEveryHistoryOfFour() {
    extend(List.of(), 4, kindsOf(Party.ANN, Party.BOB));

    assertThat(broken).isEmpty();
    assertThat(histories).isGreaterThan(40_000);
  }

  /** A busy service takes in one epoch what an idle one takes in several. */
  @Test
  void soDoesEveryHistoryOfFourWithPlainRivals() {
    List<Op> kinds = new ArrayList<>(List.of(new Op(Kind.WITHDRAW_SEEN, null, 0, 0)));
    for (Party party : Party.values()) {
      for (Kind kind : List.of(Kind.PLAIN_NOTED, Kind.TICKET, Kind.TABLE_WITH_REVISIONS)) {
        kinds.add(new Op(kind, party, 0, 0));
      }
    }
    extend(List.of(), 4, kinds);

    assertThat(broken).isEmpty();
    assertThat(histories).isGreaterThan(2_000);
  }

  private static List<Op> kindsOf(Party... parties) {
    List<Op> kinds = new ArrayList<>();
    for (Party party : parties) {
      kinds.add(new Op(Kind.TABLE, party, 0, 0));
      for (Kind kind :
          List.of(Kind.PLAIN, Kind.TICKET, Kind.TABLE_WITH_REVISIONS, Kind.SHARED_IDS)) {
        kinds.add(new Op(kind, party, 0, 0));
        kinds.add(new Op(kind, party, 1, 0));
      }
    }
    kinds.add(new Op(Kind.WITHDRAW_SEEN, null, 0, 0));
    kinds.add(new Op(Kind.WITHDRAW_SEEN, null, 1, 0));
    kinds.add(new Op(Kind.WITHDRAW_UP_TO, null, 0, 0));
    kinds.add(new Op(Kind.ERASE, null, 0, 0));
    return kinds;
  }

  private void extend(List<Op> history, int length, List<Op> kinds) {
    if (history.size() == length) {
      if (length < 4 || history.stream().anyMatch(op -> !op.isSend() && op.kind != Kind.ERASE)) {
        histories++;
        arriveInEveryOrder(history, transitions.empty(), history, revisionServedAfter(history));
        checkLastCommand(history);
        checkReturnInOneEpoch(history);
      }
      return;
    }
    for (Op kind : kinds) {
      // A withdrawal names a revision that its client has seen.
      if (kind.isSend()
          || history.stream().anyMatch(op -> op.isSend() && op.revision == kind.revision)) {
        List<Op> longer = new ArrayList<>(history);
        longer.add(kind.at(history.size() + 1));
        extend(longer, length, kinds);
      }
    }
  }

  /** The oracle. It knows no order of arrival, and no body. */
  private static long revisionServedAfter(List<Op> history) {
    long top = history.stream().filter(Op::isSend).mapToLong(Op::revision).max().orElseThrow();
    long sent = history.stream().filter(Op::isSend).mapToLong(Op::numberSent).max().orElseThrow();
    for (Op op : history) {
      if (op.kind == Kind.ERASE
          || (op.kind == Kind.WITHDRAW_UP_TO && top <= op.revision)
          || (op.kind == Kind.WITHDRAW_SEEN && top <= op.revision && sent <= op.number)) {
        return NOT_SERVED;
      }
    }
    return top;
  }

  private void arriveInEveryOrder(
      List<Op> history, OneIdShard before, List<Op> left, long expected) {
    if (left.isEmpty()) {
      Mention served = before.served();
      require(
          (served == null ? NOT_SERVED : served.revision()) == expected,
          "the oracle's revision is served",
          history);
      require(
          before.isErased()
              || history.stream().filter(Op::isSend).allMatch(op -> before.keeps(op.body())),
          "each body is served, withheld, superseded or a conflict",
          history);
      return;
    }
    for (int mask = 1; mask < 1 << left.size(); mask++) {
      List<Op> now = new ArrayList<>();
      List<Op> later = new ArrayList<>();
      for (int i = 0; i < left.size(); i++) {
        ((mask >> i & 1) == 1 ? now : later).add(left.get(i));
      }
      OneIdShard after = transitions.after(before, now);
      if (before.served() == null && after.served() != null) {
        require(now.stream().anyMatch(Op::isSend), "only a send brings an id in", history);
      } else if (before.served() != null && after.served() == null) {
        require(!now.stream().allMatch(Op::isSend), "no send takes an id out", history);
      }
      arriveInEveryOrder(history, after, later, expected);
    }
  }

  /** With each command in an epoch of its own, and with the last two in one. */
  private void checkLastCommand(List<Op> history) {
    int count = history.size();
    OneIdShard beforeTwo = transitions.empty();
    for (Op op : history.subList(0, count - 2)) {
      beforeTwo = transitions.after(beforeTwo, List.of(op));
    }
    Op previous = history.get(count - 2);
    Op last = history.get(count - 1);
    OneIdShard before = transitions.after(beforeTwo, List.of(previous));
    OneIdShard after = transitions.after(before, List.of(last));
    if (last.isSend() && before.served() == null && revisionServedAfter(history) == last.revision) {
      require(last.body().equals(after.served()), "a later body beats a withdrawn one", history);
      if (previous.kind == Kind.WITHDRAW_SEEN && last.numberSent() > 0) {
        OneIdShard atOnce = transitions.after(beforeTwo, List.of(previous, last));
        require(last.body().equals(atOnce.served()), "also in the withdrawal's epoch", history);
      }
    }
    if (last.kind == Kind.TICKET
        && revisionServedAfter(history) == last.revision
        && history.stream().noneMatch(op -> op.isSend() && op.logged().load() > 0)) {
      for (OneIdShard end : List.of(after, transitions.after(beforeTwo, List.of(previous, last)))) {
        require(
            last.body().equals(end.served()) || end.listsAsConflict(last.body()),
            "the last command's body is served, or is a conflict",
            history);
      }
    }
    if (count == 3 && !after.isErased()) {
      OneIdShard salvaged = OneIdShard.salvaged(history.stream().map(Op::logged).toList());
      require(Objects.equals(salvaged.served(), after.served()), "a salvage agrees", history);
    }
    Set<Mention> afterRetries =
        IntStream.range(0, count)
            .filter(at -> !history.get(at).isSend())
            .mapToObj(at -> transitions.after(after, List.of(history.get(at))).served())
            .filter(served -> !Objects.equals(served, after.served()))
            .collect(toSet());
    require(afterRetries.isEmpty(), "a retry of a withdrawal changes nothing", history);
  }

  /** If the history ends in a withdrawal, a return and a plain send, or the send comes first. */
  private void checkReturnInOneEpoch(List<Op> history) {
    List<Op> three = history.subList(history.size() - 3, history.size());
    List<Kind> kinds = three.stream().map(Op::kind).toList();
    int plain = kinds.indexOf(Kind.PLAIN_NOTED);
    int withdrawal = kinds.indexOf(Kind.WITHDRAW_SEEN);
    if (plain < 0
        || withdrawal < 0
        || three.subList(withdrawal, 3).stream()
            .allMatch(op -> op.numberSent() == 0 || !op.isSend())) {
      return;
    }
    OneIdShard before = transitions.empty();
    for (Op op : history.subList(0, history.size() - 3)) {
      before = transitions.after(before, List.of(op));
    }
    OneIdShard apart = before;
    for (Op op : three) {
      apart = transitions.after(apart, List.of(op));
    }
    OneIdShard together = transitions.after(before, three);
    require(
        Objects.equals(apart.served(), together.served()),
        "one epoch serves what three do",
        history);
    Mention body = three.get(plain).body();
    require(
        plain < 2 || apart.listsAsConflict(body) == together.listsAsConflict(body),
        "a rival that follows a return is listed as in three epochs",
        history);
  }

  private void require(boolean holds, String rule, List<Op> history) {
    if (!holds) {
      broken.putIfAbsent(rule, history);
    }
  }
}
