package coref.server.rpc;

/** What a peer can be asked. */
public enum Call {
  /** Answered by the event loop, so that a slow call can be told from a dead peer. */
  PING(0),
  READ(1),
  LOAD(2),
  BACKLOG(3);

  /** What stands for it on the wire. */
  final int code;

  Call(int code) {
    this.code = code;
  }

  static Call of(int code) {
    for (Call call : values()) {
      if (call.code == code) {
        return call;
      }
    }
    throw new IllegalArgumentException("no call has the code " + code + "; upgrade this node");
  }
}
