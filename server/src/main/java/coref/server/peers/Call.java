package coref.server.peers;

/** What a peer can be asked. The position in this list is the code on the wire. */
public enum Call {
  /** Answered by the event loop, so that a slow call can be told from a dead peer. */
  PING,
  READ,
  LOAD,
  BACKLOG
}
