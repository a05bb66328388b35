package coref.cli.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.model.mentions.LineReader;
import coref.store.FileIdentity;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.UUID;

/**
 * Bad lines with their places and reasons, as NDJSON. It is appended to, since a stream does not
 * give its earlier lines again. An entry that is among the newest is not written twice, so a
 * command may be repeated after a crash.
 */
final class RejectsFile implements Rejects, Closeable {
  private static final String ENTRY_START = "{\"rejected_from\":";
  private static final int REMEMBERED_ENTRIES = 500_000;

  private final Path path;
  private final FileIdentity identity;
  private final FileChannel channel;
  private final OutputStream out;
  private final Set<UUID> newest = new LinkedHashSet<>();
  private long count;
  private boolean unsynced = true;

  private RejectsFile(Path path, FileChannel channel) throws IOException {
    this.path = path;
    this.identity = new FileIdentity(path);
    this.channel = channel;
    this.out = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
  }

  static RejectsFile open(Path path) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new BadInputException(path + ": rejects have to be kept on a disk; name a file");
    }
    RejectsFile file =
        new RejectsFile(
            path,
            FileChannel.open(
                path,
                Set.of(CREATE, READ, WRITE),
                PosixFilePermissions.asFileAttribute(
                    PosixFilePermissions.fromString("rw-------"))));
    try {
      file.recover();
      DurableFiles.sync(path.toRealPath().getParent());
      return file;
    } catch (IOException | RuntimeException e) {
      file.channel.close();
      throw e;
    }
  }

  /** A last entry without its line break was never synced, so its line will be read again. */
  private void recover() throws IOException {
    if (channel.tryLock() == null) {
      throw new BadInputException(path + ": another client writes to it; give each its own file");
    }
    byte[] start = Channels.newInputStream(channel).readNBytes(ENTRY_START.length());
    if (!ENTRY_START.startsWith(new String(start, UTF_8))) {
      throw new BadInputException(path + ": holds something other than rejects; name another file");
    }
    long size = channel.size();
    long end = 0;
    LineReader entries =
        new LineReader(Channels.newInputStream(channel.position(0)), Integer.MAX_VALUE);
    while (entries.next() && entries.offset() + entries.length() < size) {
      remember(entries.bytes());
      end = entries.offset() + entries.length() + 1;
    }
    channel.truncate(end).position(end);
  }

  /** Returns whether the entry is new. Its reason, which comes last, may differ between runs. */
  private boolean remember(byte[] entry) {
    int reason = new String(entry, ISO_8859_1).lastIndexOf(",\"reason\":");
    boolean added = newest.add(UUID.nameUUIDFromBytes(Arrays.copyOf(entry, reason + 1)));
    if (newest.size() > REMEMBERED_ENTRIES) {
      newest.remove(newest.iterator().next());
    }
    return added;
  }

  @Override
  public synchronized void add(String source, long number, String reason, byte[] text)
      throws IOException {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("rejected_from", source).put("line", number);
    try {
      json.put("text", UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString());
    } catch (CharacterCodingException e) {
      json.put("base64", text);
    }
    byte[] entry = json.put("reason", reason).toString().getBytes(UTF_8);
    count++;
    if (remember(entry)) {
      out.write(entry);
      out.write('\n');
      unsynced = true;
    }
  }

  /** How many lines this run has rejected, whether or not the file had them already. */
  synchronized long count() {
    return count;
  }

  /** Returns once every entry is on the disk. */
  synchronized void sync() throws IOException {
    if (unsynced) {
      out.flush();
      channel.force(true);
      if (!identity.isInPlace()) {
        throw new IOException(
            path + " was moved or deleted while rejects went to it. Run this command again.");
      }
      unsynced = false;
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      sync();
    }
  }
}
