package coref.inference.context;

/** Whether the disks have space for a refit, beyond what the epoch's mentions need. */
public enum RefitDiskSpace {
  /** It may begin, or take its next slice. */
  ENOUGH,
  /** It stays where it is for this epoch. */
  NOT_YET,
  /** It is given up, and the model in use stays. */
  NONE
}
