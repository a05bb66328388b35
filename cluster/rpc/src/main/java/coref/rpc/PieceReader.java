package coref.rpc;

import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import java.util.function.Consumer;

/**
 * Cuts a socket's bytes into pieces of the lengths that are asked for. It copies each byte once,
 * and Vert.x's {@code RecordParser} would do so four times. Used on the event loop only.
 */
final class PieceReader implements Handler<Buffer> {
  private byte[] piece;
  private int filled;
  private Consumer<byte[]> taker;

  /** Bytes that arrive while no piece is expected are dropped. */
  void expect(int length, Consumer<byte[]> then) {
    piece = new byte[length];
    filled = 0;
    taker = then;
  }

  @Override
  public void handle(Buffer bytes) {
    for (int at = 0; piece != null; ) {
      int length = Math.min(piece.length - filled, bytes.length() - at);
      bytes.getBytes(at, at + length, piece, filled);
      at += length;
      filled += length;
      if (filled < piece.length) {
        return;
      }
      byte[] whole = piece;
      piece = null;
      taker.accept(whole);
    }
  }
}
