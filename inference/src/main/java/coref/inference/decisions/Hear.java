package coref.inference.decisions;

import coref.inference.rows.Lookup;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.Decision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Enters the rulings in the docket, and summons the mentions whose decisions have to be judged
 * again: those that something happened to, and all that a chain of "same" joins to them.
 */
record Hear() implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Clerk clerk = new Clerk(shard, tally);
    Queue<String> concerned = new ArrayDeque<>();
    mail.receive(Decisions.TO_REHEAR, in -> concerned.add(in.string()));
    List<Ruling> rulings = new ArrayList<>();
    mail.receive(Decisions.TO_HEAR, in -> rulings.add(Ruling.readFrom(in)));
    rulings.sort(Comparator.comparingLong(ruling -> ruling.signature().ticket()));
    for (Ruling ruling : rulings) {
      if (clerk.enter(ruling)) {
        concerned.addAll(ruling.decision().mentions());
      }
    }
    Set<String> summoned = new HashSet<>();
    for (String mention; (mention = concerned.poll()) != null; ) {
      if (summoned.add(mention)) {
        mail.send(Decisions.TO_LOCATE, Lookup.keyOf(mention)).string(mention);
        addTheSameAs(mention, clerk.docket(), concerned);
      }
    }
    tally.add(Decisions.SUMMONED, summoned.size());
  }

  private static void addTheSameAs(String mention, Docket docket, Queue<String> concerned) {
    for (long key : docket.keysOn(mention)) {
      Verdict verdict = docket.verdict(key);
      Decision decision = verdict.decision();
      if (verdict.stands()
          && decision.kind() == Decision.Kind.SAME
          && decision.mentions().contains(mention)) {
        concerned.add(decision.other(mention));
      }
    }
  }
}
