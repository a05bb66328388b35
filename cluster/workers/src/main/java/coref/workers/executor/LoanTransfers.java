package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcMethod;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Sends and receives the {@link Loan}s of one stage, a piece at a time. So neither end holds a
 * second copy of a loan, and no ping waits long behind one. The mail thread does the work.
 *
 * <pre>
 * piece  stage, shard, the piece's number, a checksum, and its part of the loan
 * loan   the counts of writes and mail; then the head, the writes and the mail, each with its length
 * </pre>
 */
final class LoanTransfers {
  private static final int CALLS_PER_PIECE = 4;

  private final Peers peers;
  private final int stage;
  private final Executor mailThread;
  private final int pieceBytes;

  /** By shard. A node is either the lender or the borrower of a shard. */
  private final Map<Integer, Arriving> arriving = new HashMap<>();

  LoanTransfers(Peers peers, int stage, Executor mailThread) {
    this.peers = peers;
    this.stage = stage;
    this.mailThread = mailThread;
    pieceBytes = CALLS_PER_PIECE * peers.view().settings.callBytes(peers.view().nodes.size());
  }

  /** Says whether all of it has arrived. Never completes exceptionally. */
  CompletableFuture<Boolean> send(int node, RpcMethod method, Loan loan) {
    return sendRest(node, method, new Leaving(loan)).exceptionally(unreadable -> false);
  }

  private CompletableFuture<Boolean> sendRest(int node, RpcMethod method, Leaving loan) {
    return supplyAsync(loan::nextPiece, mailThread)
        .thenCompose(piece -> peers.call(node, method, piece))
        .thenCompose(
            answer ->
                answer.failed() || loan.isDone()
                    ? completedFuture(!answer.failed())
                    : sendRest(node, method, loan));
  }

  /**
   * @param whole is given the loan, if this is its last piece
   */
  CompletableFuture<Outcome> receive(ByteReader in, byte[] payload, Consumer<Loan> whole) {
    return supplyAsync(
        () -> {
          if (in.count() != stage) {
            return Outcome.of(Failure.ofCallee(Failure.Kind.REFUSED, "it is in another stage"));
          }
          int shard = in.count();
          int number = in.count();
          if (in.fixed32() != Mail.checksum(payload, in.position())) {
            throw new IllegalStateException("a lent task has the wrong checksum");
          }
          Arriving loan = number == 0 ? new Arriving(in) : arriving.get(shard);
          arriving.remove(shard);
          if (loan == null || loan.pieces++ != number) {
            throw new IllegalStateException("a piece of a lent task is missing");
          }
          if (loan.add(in, payload)) {
            whole.accept(loan.toLoan(shard));
          } else {
            arriving.put(shard, loan);
          }
          return new Outcome();
        },
        mailThread);
  }

  private final class Leaving {
    private final Loan loan;
    private int pieces;
    private int nextPart;
    private byte[] part = new byte[0];
    private int sent;

    Leaving(Loan loan) {
      this.loan = loan;
    }

    boolean isDone() {
      return sent == part.length && nextPart > loan.writes().size() + loan.mail().size();
    }

    byte[] nextPiece() {
      ByteWriter out = peers.view().message(0).varint(stage).varint(loan.shard()).varint(pieces);
      int start = out.fixed32(0).size();
      if (pieces++ == 0) {
        out.varint(loan.writes().size()).varint(loan.mail().size());
      }
      while (!isDone() && out.size() - start < pieceBytes) {
        if (sent == part.length) {
          part = partAt(nextPart++);
          sent = 0;
          out.varint(part.length);
        }
        int length = Math.min(part.length - sent, Math.max(0, start + pieceBytes - out.size()));
        out.raw(part, sent, length);
        sent += length;
      }
      return Mail.withChecksum(out, start);
    }

    private byte[] partAt(int place) {
      int writes = loan.writes().size();
      if (place == 0) {
        return loan.head();
      }
      return place <= writes ? loan.writes().get(place - 1) : loan.mail().get(place - 1 - writes);
    }
  }

  private final class Arriving {
    private final int writes;
    private final int mail;
    private final List<byte[]> parts = new ArrayList<>();
    private int pieces;
    private int missingOfLastPart;

    Arriving(ByteReader in) {
      writes = in.count();
      mail = in.count();
    }

    /** Returns whether the loan is whole now. */
    boolean add(ByteReader in, byte[] payload) {
      while (in.hasMore()) {
        if (missingOfLastPart == 0) {
          missingOfLastPart = in.count();
          parts.add(new byte[missingOfLastPart]);
        }
        byte[] part = parts.get(parts.size() - 1);
        int length = Math.min(missingOfLastPart, in.length() - in.position());
        System.arraycopy(payload, in.position(), part, part.length - missingOfLastPart, length);
        in.seek(in.position() + length);
        missingOfLastPart -= length;
      }
      return missingOfLastPart == 0 && parts.size() > writes + mail;
    }

    Loan toLoan(int shard) {
      int endOfWrites = 1 + writes;
      return new Loan(
          stage,
          shard,
          parts.get(0),
          parts.subList(1, endOfWrites),
          parts.subList(endOfWrites, parts.size()));
    }
  }
}
