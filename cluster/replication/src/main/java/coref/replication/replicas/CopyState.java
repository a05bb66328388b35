package coref.replication.replicas;

/** What a node has found when it read its copy of a file. The order gives the codes. */
public enum CopyState {
  /** It has the right bytes, and is synced. */
  INTACT,
  ABSENT,
  DAMAGED,
  /** The disk failed the read. That may pass. */
  UNREADABLE
}
