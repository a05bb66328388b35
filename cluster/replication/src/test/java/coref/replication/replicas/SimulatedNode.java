package coref.replication.replicas;

import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.replication.replicas.folder.HistoryFile;
import coref.replication.replicas.folder.LocalReplica;
import coref.replication.replicas.folder.ReplicaFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/** A node's real folder and {@link LocalReplica}, on a disk that loses what was not synced. */
final class SimulatedNode implements HistoryFile {
  /** A copy of the whole disk. */
  record Image(Map<Long, byte[]> files, Optional<String> history) {
    static final Image EMPTY = new Image(Map.of(), Optional.empty());
  }

  /** Ends whatever a process was doing when it was killed. */
  static final class Killed extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  final NodeAddress address;
  final Path files;

  LocalReplica replica;
  boolean reachable = true;
  boolean full;
  int maxFiles = Integer.MAX_VALUE;
  long spareBytes = Long.MAX_VALUE;

  /** Runs before each sync, and says whether that takes place. */
  Predicate<Path> beforeSync = any -> true;

  private final Path root;
  private final Function<Runnable, ReplicaNetwork> networks;
  private final Set<Long> syncedContents = new HashSet<>();
  private final Set<Long> syncedNames = new HashSet<>();

  /** Spares reading every file after every step. */
  private final Map<Long, Boolean> intact = new HashMap<>();

  private Optional<String> history = Optional.empty();
  private int starts;

  /** A network is made from a check, which throws once the calling process has been killed. */
  SimulatedNode(NodeAddress address, Path root, Function<Runnable, ReplicaNetwork> networks)
      throws IOException {
    this.address = address;
    this.root = root;
    this.files = root.resolve("blobs");

    this.networks = networks;
    restart();
  }

  void restart() throws IOException {
    intact.clear();
    int start = ++starts;
    Runnable requireAlive =
        () -> {
          if (starts != start) {
            throw new Killed();
          }
        };
    ReplicaFolder folder =
        new ReplicaFolder(files, root.resolve("incoming"), new Disk(requireAlive));
    replica = new LocalReplica(address, folder, this, root, networks.apply(requireAlive));
    replica.allowFirstTerm();
  }

  void losePower() throws IOException {
    for (long id : held()) {
      if (!syncedNames.contains(id)) {
        Files.delete(pathOf(id));
      } else if (!syncedContents.contains(id)) {
        Files.write(pathOf(id), new byte[(int) Files.size(pathOf(id))]);
      }
    }
    restart();
  }

  @Override
  public Optional<String> read() {
    return history;
  }

  @Override
  public void write(String text) throws IOException {
    if (full) {
      throw new IOException("No space left");
    }
    history = Optional.of(text);
  }

  Image image() throws IOException {
    Image image = new Image(new HashMap<>(), history);
    for (long id : held()) {
      image.files.put(id, Files.readAllBytes(pathOf(id)));
    }
    return image;
  }

  void restore(Image image) throws IOException {
    DurableFiles.deleteTree(files);
    Files.createDirectories(files);
    for (var file : image.files.entrySet()) {
      Files.write(pathOf(file.getKey()), file.getValue());
    }
    history = image.history;
    syncedContents.addAll(held());
    syncedNames.addAll(held());
    restart();
  }

  Set<Long> held() throws IOException {
    Set<Long> ids = new TreeSet<>();
    List.of(files.toFile().list()).forEach(name -> ids.add(Long.valueOf(name)));
    syncedContents.retainAll(ids);
    syncedNames.retainAll(ids);
    return ids;
  }

  /**
   * Whether, as of the last {@link #held}, it has a copy that is intact, and would still be after a
   * loss of power.
   */
  boolean hasDurably(BlobFile file) throws IOException {
    if (!syncedContents.contains(file.id()) || !syncedNames.contains(file.id())) {
      return false;
    }
    if (!intact.containsKey(file.id())) {
      intact.put(file.id(), Files.exists(pathOf(file.id())) && file.isAt(pathOf(file.id())));
    }
    return intact.get(file.id());
  }

  /** Changes one byte, and not the file's time, as a failing disk would. */
  void rot(long id, int position) throws IOException {
    FileTime changed = Files.getLastModifiedTime(pathOf(id));
    byte[] bytes = Files.readAllBytes(pathOf(id));
    bytes[position % bytes.length]++;
    intact.remove(id);
    Files.setLastModifiedTime(Files.write(pathOf(id), bytes), changed);
  }

  Path pathOf(long id) {
    return files.resolve(Long.toString(id));
  }

  private final class Disk implements ReplicaFolder.Disk {
    private final Runnable requireAlive;

    Disk(Runnable requireAlive) {
      this.requireAlive = requireAlive;
    }

    @Override
    public void sync(Path path) throws IOException {
      requireAlive.run();
      boolean happens = beforeSync.test(path);
      intact.values().removeIf(it -> !it);
      requireAlive.run();
      if (happens && path.equals(files)) {
        syncedNames.addAll(held());
      } else if (happens) {
        syncedContents.add(Long.valueOf(path.getFileName().toString().split("-", -1)[0]));
      }
    }

    @Override
    public void requireRoom(long bytes) throws IOException {
      requireAlive.run();
      if (full) {
        throw new IOException("No space left");
      }
    }

    @Override
    public boolean admitsRepair(long bytes) {
      return true;
    }

    @Override
    public long spareBytes() {
      return full ? -1 : spareBytes;
    }

    @Override
    public int maxFiles() {
      return maxFiles;
    }
  }
}
