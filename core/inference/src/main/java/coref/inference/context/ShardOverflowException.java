package coref.inference.context;

/**
 * The input would put more on one shard than a task may hold in memory, as very many bodies under
 * one id would. Discard what the stages wrote, and resolve the input in {@linkplain
 * coref.inference.stages.admission.MentionInput#split smaller shares}.
 */
public final class ShardOverflowException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ShardOverflowException(String message) {
    super(message);
  }
}
