package coref.inference.context;

/** What the disks leave for a refit, once an epoch's mentions have what they need. */
public enum RefitDiskSpace {
  /** It may begin, or take its next slice. */
  ENOUGH,
  /** It stays where it is for this epoch. */
  NOT_YET,
  /** It is given up, and the model in use stays. */
  NONE
}
