package coref.rpc;

/** What a peer can be asked. */
public enum RpcMethod {
  /** Answered by the event loop, so that a slow call can be told from a dead peer. */
  PING(0),
  READ(1),
  LOAD(2),
  BACKLOG(3),
  /** To a log writer, with the mentions of a small request. */
  APPEND(12),
  /** To the writer of positions, with how far a stream of the log reaches. */
  RECORD_POSITION(13),
  /** To a supervisor or a voter: see {@link StatusServer}. */
  STATUS(4),
  /** To the node's own supervisor, with the address of a voter whose status is wanted. */
  STATUS_OF_VOTER(85),
  /** To a voter, for how far its disk has come. */
  VOTER_DISK(9),
  /** To a voter: which value does its register hold? */
  REGISTER_VERSION(23),
  /** To a voter, for that value. */
  REGISTER_VALUE(24),
  /** To a relay: which value does a majority of the registers hold? */
  REGISTER_READ(27),
  /** To a log writer, with the audit entry of a read. */
  LOG_READ(25),
  /** To a shard server, with files to put into a backup. */
  UPLOAD(26),
  /** To a shard server, for its machine's time of day. */
  WALL_CLOCK(29),
  /** To a supervisor, with the address of another that knows more of the cluster. */
  INTRODUCE(20),
  /** To a seed's supervisor, with the id of a new cluster. */
  FOUND(21),
  /** To a voter's supervisor, with the addresses of voters that are gone for good. */
  DECLARE_LOST(22),
  /** To a supervisor, for a number that is new at each of its starts. */
  RUN_ID(80),
  /** To a supervisor, with the caller's release: why could it not start again? */
  CHECK_RESTART(81),
  /** To a supervisor, with that number. */
  RESTART(82),
  /** To a server: would it answer {@code /readyz} with 200? */
  IS_READY(83),
  /** To a server, for what a rolling restart has to know. */
  CLUSTER_STATE(84),
  /** To the replica store in a bookie's process. The payload says what is asked. */
  REPLICA(70),
  /** To a worker: who takes part in an attempt. */
  VIEW(30),
  /** To a worker: run a stage. */
  RUN(31),
  /** To a worker: send a past stage's mail to the shards that are behind. */
  RESEND(46),
  /** To a worker: drop an attempt. */
  END(32),
  /** These four go to the first worker of a row, which passes them on. */
  ROW_VIEW(33),
  ROW_RUN(34),
  ROW_RESEND(47),
  ROW_END(35),
  /** Packets for the worker's own shards. */
  MAIL(36),
  /** Packets for the workers of its column. */
  RELAY(37),
  /** Pass those on now. */
  FLUSH(38),
  /** To the first worker of a row, with packets that it passes on in its next orders. */
  ROW_MAIL(44),
  /** How much CPU has the worker used since its stage began? */
  PROGRESS(39),
  /** To the first worker of a row: which of its nodes are starved in the stage under way? */
  ROW_PROGRESS(48),
  /** From the distributor to a worker, every few seconds. */
  HEARTBEAT(40),
  /** To a worker, with how slow it is. It repeats that to any later distributor. */
  NOTE_SLOWNESS(45),
  /** To a supervisor: has its worker just exited, and why? */
  WORKER_EXIT(41),
  /** To a worker, for the bytes of the model at an address. */
  MODEL(42),
  /** To a worker, for what it knows of an earlier distributor's attempt. */
  RECALL(43);

  /** What stands for it on the wire. */
  final int code;

  RpcMethod(int code) {
    this.code = code;
  }

  static RpcMethod of(int code) {
    for (RpcMethod call : values()) {
      if (call.code == code) {
        return call;
      }
    }
    throw new IllegalArgumentException("no call has the code " + code + "; upgrade this node");
  }
}
