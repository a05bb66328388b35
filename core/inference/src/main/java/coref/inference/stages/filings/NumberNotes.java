package coref.inference.stages.filings;

import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Leads a {@link NumberSearch} to the numbers of a filing that lie beyond a gap, as those of
 * parties with ids of their own may.
 *
 * <p>The notes form a tree of three levels, in which each node has 50 children. A node holds the
 * highest noted number of its range. It is a withdrawal whose first kept revision has that number,
 * so the highest of several notes stays, in any order of arrival. The nodes whose ranges begin at 0
 * are left out, but for the root, so a short filing has at most one note.
 */
public final class NumberNotes {
  /** The search asks every filing for the numbers up to this one. */
  static final int ALWAYS_ASKED = 9;

  /** It also asks for so many numbers after each that is in use. */
  static final int ASKED_AHEAD = 6;

  /** Nodes have negative numbers in their filing: the root, the branches, and then the leaves. */
  static final int ROOT = -1;

  private static final int FAN_OUT = 50;
  private static final int BRANCH_RANGE = FAN_OUT * FAN_OUT;
  private static final int FIRST_LEAF = ROOT - FAN_OUT;

  /** Added to the number in a note, so that it withdraws no mention that has the note's id. */
  private static final long OFFSET = -(1L << 62);

  private static final Pattern ID = Pattern.compile("(.+)##(\\d{0,4})#", Pattern.DOTALL);

  private NumberNotes() {}

  /** Empty unless the mention or erasure brings a number of its own that may not be asked for. */
  public static Optional<PartyId> neededBy(Mention mention) {
    String id = mention.id();
    // Nearly every id is ruled out here.
    return id.lastIndexOf('#') > 0 && !mention.isWithdrawal()
        ? PartyId.parse(id)
            .filter(it -> it.number() > ALWAYS_ASKED && PartyId.ofUnnumbered(mention).isEmpty())
        : Optional.empty();
  }

  /** The notes that a filing with these numbers needs. */
  public static List<Mention> ofGaps(String filing, SortedSet<Integer> inUse) {
    List<Mention> notes = new ArrayList<>();
    int last = 0;
    for (int number : inUse) {
      notes.addAll(ofGap(new PartyId(filing, number), last));
      last = number;
    }
    return notes;
  }

  /** None if the search reaches the party from this lower number, which is in use or 0. */
  static List<Mention> ofGap(PartyId party, int previous) {
    return party.number() <= Math.max(ALWAYS_ASKED, previous + ASKED_AHEAD)
        ? List.of()
        : nodesAbove(party).stream().map(node -> note(node, party.number())).toList();
  }

  private static List<PartyId> nodesAbove(PartyId party) {
    List<PartyId> nodes = new ArrayList<>(List.of(new PartyId(party.filing(), ROOT)));
    if (party.number() >= BRANCH_RANGE) {
      nodes.add(new PartyId(party.filing(), ROOT - party.number() / BRANCH_RANGE));
    }
    if (party.number() >= FAN_OUT) {
      nodes.add(new PartyId(party.filing(), FIRST_LEAF - party.number() / FAN_OUT));
    }
    return nodes;
  }

  private static Mention note(PartyId node, int highest) {
    return Mention.withdrawal(node.format(), OFFSET + highest - 1, Mention.LAST_TICKET);
  }

  /** The node, if the withdrawal is a note. */
  public static Optional<PartyId> idOf(Mention withdrawal) {
    Matcher id = ID.matcher(withdrawal.id());
    return withdrawal.ticket() == Mention.LAST_TICKET && id.matches()
        ? Optional.of(
            new PartyId(id.group(1), id.group(2).isEmpty() ? ROOT : -Integer.parseInt(id.group(2))))
        : Optional.empty();
  }

  /** Gives the nodes and the parties' numbers to which a node leads. */
  static void forEachChild(PartySlot node, IntConsumer children) {
    int highest = (int) Math.min(Math.floorMod(node.firstKept(), -OFFSET), PartyId.MAX_NUMBER);
    if (node.number() == ROOT) {
      for (int branch = 1; branch <= highest / BRANCH_RANGE; branch++) {
        children.accept(ROOT - branch);
      }
      forEachLeaf(0, highest, children);
      forEachNumber(0, highest, children);
    } else if (node.number() > FIRST_LEAF) {
      forEachLeaf((ROOT - node.number()) * BRANCH_RANGE, highest, children);
    } else {
      forEachNumber((FIRST_LEAF - node.number()) * FAN_OUT, highest, children);
    }
  }

  private static void forEachLeaf(int first, int highest, IntConsumer leaves) {
    int last = Math.min(highest, first + BRANCH_RANGE - 1);
    for (int leaf = Math.max(1, first / FAN_OUT); leaf <= last / FAN_OUT; leaf++) {
      leaves.accept(FIRST_LEAF - leaf);
    }
  }

  /** With those ahead of the last, which spares a round. */
  private static void forEachNumber(int first, int highest, IntConsumer numbers) {
    int last = Math.min(highest, first + FAN_OUT - 1) + ASKED_AHEAD;
    for (int number = Math.max(1, first); number <= last; number++) {
      numbers.accept(number);
    }
  }

  /** Sends the notes for the numbers that a task's plain mentions bring, mostly one for a node. */
  public static final class Sender {
    private static final int MAX_NODES = 4096;

    private final Map<PartyId, Integer> highest = new LinkedHashMap<>();
    private final Consumer<Mention> out;

    public Sender(Consumer<Mention> out) {
      this.out = out;
    }

    public void offer(PartyId party) {
      nodesAbove(party).forEach(node -> highest.merge(node, party.number(), Math::max));
      if (highest.size() >= MAX_NODES) {
        flush();
      }
    }

    public void flush() {
      highest.forEach((node, number) -> out.accept(note(node, number)));
      highest.clear();
    }
  }
}
