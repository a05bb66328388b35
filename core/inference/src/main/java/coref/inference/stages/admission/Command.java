package coref.inference.stages.admission;

import coref.inference.schema.ErasedId;
import coref.inference.schema.Presence.Cover;
import coref.model.mentions.Mention;
import java.util.Collection;
import java.util.List;

/** What an item of the log asks for one id. The log has each kind in the form of a mention. */
sealed interface Command {
  String id();

  record Send(RankedBody body) implements Command {
    @Override
    public String id() {
      return body.id();
    }
  }

  /**
   * @param logged its further fields may ask for a conflict too
   */
  record Withdraw(Mention logged) implements Command {
    @Override
    public String id() {
      return logged.id();
    }

    Cover cover() {
      return Cover.of(logged);
    }
  }

  record Erase(ErasedId erased) implements Command {
    @Override
    public String id() {
      return erased.id();
    }
  }

  static Command of(SentBody sent) {
    RankedBody decoded = new RankedBody(sent.body(), sent.verdict());
    Mention logged = decoded.mention();
    if (logged.isTombstone()) {
      return new Erase(ErasedId.ofTombstone(logged));
    }
    return logged.isWithdrawal() ? new Withdraw(logged) : new Send(decoded);
  }

  static <T extends Command> List<T> only(Class<T> kind, Collection<Command> commands) {
    return commands.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
