package coref.store.snapshot;

import java.io.IOException;

/** Gives out tickets: sequence numbers that put the requests of all nodes in one order. */
public interface TicketCounter {
  /**
   * A number from 1 on that is higher than any returned before this call began, at any node. It
   * puts the analysts' decisions and revocations in order, which the streams of the log do not.
   */
  long nextTicket() throws IOException;

  /**
   * At least as high as any ticket returned before this call began, and lower than any that is
   * drawn after it has ended. It is 0 before the first.
   */
  long lastTicket() throws IOException;

  /** The same if that takes no call to another node, and otherwise 0. */
  default long lastTicketIfLocal() {
    return 0;
  }

  /** As {@link #nextTicket}, but no loss of disks that the service outlasts has it given again. */
  default long nextConfirmedTicket() throws IOException {
    return nextTicket();
  }

  /**
   * A ticket for a client that cannot wait for three disks: a right must be revocable while one is
   * away. It is no place in the order, but {@link #placeOf} makes it one.
   */
  default long nextProvisionalTicket() throws IOException {
    return nextTicket();
  }

  /**
   * Call it after drawing another ticket. A provisional one that was lost with its disks, or is too
   * old to tell, has the place 0, and so outranks nothing.
   */
  default long placeOf(long ticket) throws IOException {
    return ticket;
  }
}
