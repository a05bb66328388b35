package coref.store;

import coref.store.snapshot.TableFamily;

/** How many copies the segments have, and which of them can make room for other work. */
public interface Redundancy {
  /** On how many disks a segment of this family is kept at present. */
  int copiesOf(TableFamily family);

  /** How many copies of each derived file {@link #borrowSpareCopies} would delete. */
  default int spareCopies() {
    return 0;
  }

  /**
   * Frees the room of the spare copies within seconds, for a refit that cannot run without it. They
   * are made again when it has ended. Only the leading distributor may call it.
   */
  default void borrowSpareCopies() {}
}
