package coref.inference.context;

/**
 * A source would put more on one shard than its heap may hold: a flood of bodies under one id, say.
 * What the stages wrote is void. Take the source in {@linkplain
 * coref.inference.stages.admission.MentionInput#split shares}.
 */
public final class ShardOverflowException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ShardOverflowException(String message) {
    super(message);
  }
}
