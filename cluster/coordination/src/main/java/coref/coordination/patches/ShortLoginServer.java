package coref.coordination.patches;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * Checks the logins of other voters. The stock server makes room for up to 32 MiB that a stranger
 * announces, on twenty threads at once.
 */
record ShortLoginServer(QuorumAuthServer usual) implements QuorumAuthServer {
  /** A magic number, a status, and the length of the token. */
  private static final int HEAD_BYTES = 16;

  private static final int MAX_TOKEN_BYTES = 2048;

  static void install(QuorumPeer peer) {
    try {
      Field field = QuorumPeer.class.getDeclaredField("authServer");
      field.setAccessible(true);
      field.set(peer, new ShortLoginServer((QuorumAuthServer) field.get(peer)));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("See docs/patches.md", e);
    }
  }

  @Override
  public void authenticate(Socket socket, DataInputStream in) throws IOException {
    usual.authenticate(socket, new DataInputStream(new BufferedInputStream(new ShortPackets(in))));
  }

  @Override
  public void shutdown() {
    usual.shutdown();
  }

  /** It reads no packet before that is asked for, so what follows the login stays in the source. */
  private static final class ShortPackets extends InputStream {
    private final DataInputStream source;
    private ByteBuffer packet = ByteBuffer.allocate(0);

    ShortPackets(DataInputStream source) {
      this.source = source;
    }

    @Override
    public int read() throws IOException {
      return Byte.toUnsignedInt(current().get());
    }

    @Override
    public int read(byte[] into, int at, int most) throws IOException {
      int length = Math.min(most, current().remaining());
      packet.get(into, at, length);
      return length;
    }

    private ByteBuffer current() throws IOException {
      if (!packet.hasRemaining()) {
        byte[] bytes = new byte[HEAD_BYTES + MAX_TOKEN_BYTES];
        source.readFully(bytes, 0, HEAD_BYTES);
        int token = Math.max(0, ByteBuffer.wrap(bytes).getInt(HEAD_BYTES - Integer.BYTES));
        if (token > MAX_TOKEN_BYTES) {
          throw new IOException("A login announces a token of " + token + " bytes");
        }
        source.readFully(bytes, HEAD_BYTES, token);
        packet = ByteBuffer.wrap(bytes, 0, HEAD_BYTES + token);
      }
      return packet;
    }
  }
}
