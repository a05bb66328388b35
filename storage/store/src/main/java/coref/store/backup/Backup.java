package coref.store.backup;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.store.BlobStore;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.BlobModelStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The files of one service's backup:
 *
 * <pre>
 * coref-backup.json   the {@link BackupMarker}, which is written first
 * catalog, catalogs/  the {@link BackupCatalog}, which is written last
 * points/             a {@link BackupPoint} for each completed backup
 * manifests/EPOCH     the snapshots that are kept whole
 * segments/, models/  what those name, byte for byte
 * log/                {@link LogPiece}s
 * access/             the {@link AccessArchive}
 * </pre>
 *
 * @param owner begins with the name of the service and its history
 */
public record Backup(String address, String owner, BackupTarget target) {
  public static final String MARKER = "coref-backup.json";
  public static final String CATALOG = "catalog";

  public static final String MANIFESTS = "manifests/";
  public static final String MODELS = "models/";
  public static final String SEGMENTS = "segments/";

  public static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** The backup at this address, whoever has made it. */
  public static Backup open(String address) throws IOException {
    return open(address, BackupTarget.at(address));
  }

  public static Backup open(String address, BackupTarget target) throws IOException {
    try {
      return find(address, target);
    } catch (DamagedFileException e) {
      if (!e.isAbsent()) {
        throw e;
      }
      String advice =
          address.startsWith(BackupTarget.S3)
              ? ""
              : " A folder has to be mounted at that path on every node of the service.";
      throw new BackupRefusedException(
          "There is no backup in %s: it has no %s.%s".formatted(address, MARKER, advice), e);
    }
  }

  /** The catalog names the owner too. That is preferred, since the marker has no checksum. */
  public static Backup find(String address, BackupTarget target) throws IOException {
    BackupMarker marker;
    try {
      marker = BackupMarker.read(target);
    } catch (DamagedFileException e) {
      return ofCatalogsOwner(address, target).orElseThrow(() -> e);
    }
    return ofCatalogsOwner(address, target).orElse(new Backup(address, marker.owner(), target));
  }

  private static Optional<Backup> ofCatalogsOwner(String address, BackupTarget target)
      throws IOException {
    try {
      String owner = new CatalogFiles(new Backup(address, "", target)).parse(CATALOG).owner();
      return Optional.of(new Backup(address, owner, target));
    } catch (DamagedFileException e) {
      return Optional.empty();
    }
  }

  /** The backup at this address, if it is this owner's. It usually reads only the marker. */
  static Backup openOwn(String address, String owner) throws IOException {
    Backup backup = new Backup(address, owner, BackupTarget.at(address));
    if (!new BackupMarker(BackupMarker.FORMAT, owner).isIn(backup.target)
        && !open(address).owner.equals(owner)) {
      throw backup.ofAnotherService();
    }
    return backup;
  }

  public BackupRefusedException ofAnotherService() {
    return new BackupRefusedException(
        address
            + " holds the backup of another service, or of the one that this was restored from. Name a new target. Nothing was changed.");
  }

  /** What the backup holds now. */
  public BackupCatalog catalog() throws IOException {
    return isListedFormat() ? ListedCatalog.of(this) : new CatalogFiles(this).read();
  }

  public boolean isListedFormat() throws IOException {
    return new BackupMarker(BackupMarker.LISTED_FORMAT, owner).isIn(target);
  }

  public List<String> names(String folder) throws IOException {
    List<String> names = new ArrayList<>();
    target.list(folder, (name, bytes) -> names.add(name));
    return names;
  }

  public BackupPoint point(PointName name) throws IOException {
    return JSON.readValue(readPacked(name.file()), BackupPoint.class);
  }

  /** The point that a piece of the log belongs to. */
  BackupPoint pointOf(LogPiece piece) throws IOException {
    return point(
        catalog().points().stream()
            .filter(it -> it.number() == piece.point())
            .findFirst()
            .orElseThrow(() -> DamagedFileException.absent(piece.file(), null)));
  }

  public Manifest manifest(long epoch) throws IOException {
    byte[] bytes = read(manifestFile(epoch));
    try {
      return Manifest.fromBytes(bytes);
    } catch (FormatVersions.FormatTooNewException e) {
      throw new BackupRefusedException("The backup cannot be read: " + e.getMessage() + ".", e);
    } catch (IOException e) {
      throw DamagedFileException.corrupt(manifestFile(epoch), e);
    }
  }

  /** The model at an address that one of the backup's manifests names. */
  public byte[] model(String modelAddress) throws IOException {
    byte[] bytes = read(modelFile(modelAddress));
    if (!BlobModelStore.isAt(modelAddress, bytes)) {
      throw DamagedFileException.corrupt(modelFile(modelAddress), null);
    }
    return bytes;
  }

  /** Returns how many bytes it wrote, which is none if the backup has the model intact. */
  public long addModel(String modelAddress, BlobStore blobs) throws IOException {
    try {
      var unused = model(modelAddress);
      return 0;
    } catch (DamagedFileException missing) {
      byte[] bytes = BlobModelStore.bytesOf(blobs, modelAddress);
      target.put(modelFile(modelAddress), bytes);
      return bytes.length;
    }
  }

  /** Stores a point and its manifest, for the next catalog to name. Returns their size. */
  public long addPoint(BackupPoint point, Manifest snapshot) throws IOException {
    byte[] manifest = snapshot.toBytes();
    target.put(manifestFile(snapshot.epoch()), manifest);
    return manifest.length + putPacked(point.name().file(), JSON.writeValueAsBytes(point));
  }

  /** Compresses the bytes, with a checksum. Returns their size then. */
  long putPacked(String file, byte[] bytes) throws IOException {
    byte[] packed = pack(bytes);
    target.put(file, packed);
    return packed.length;
  }

  static byte[] pack(byte[] bytes) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }

  static byte[] unpack(byte[] packed) throws IOException {
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed))) {
      return in.readAllBytes();
    }
  }

  byte[] readPacked(String file) throws IOException {
    byte[] packed = read(file);
    try {
      return unpack(packed);
    } catch (IOException e) {
      throw DamagedFileException.corrupt(file, e);
    }
  }

  byte[] read(String file) throws IOException {
    try (InputStream in = get(file)) {
      return in.readAllBytes();
    }
  }

  InputStream get(String file) throws IOException {
    try {
      return target.get(file);
    } catch (NoSuchFileException e) {
      throw DamagedFileException.absent(file, e);
    }
  }

  /** It reads the whole file. */
  public boolean hasIntact(Segment segment) throws IOException {
    try {
      copy(segment, OutputStream.nullOutputStream());
      return true;
    } catch (DamagedFileException damaged) {
      return false;
    }
  }

  /** Writes out a segment's bytes, and then fails unless they were the right ones. */
  void copy(Segment segment, OutputStream out) throws IOException {
    try (CheckedInputStream in = new CheckedInputStream(get(segmentFile(segment)), new CRC32C())) {
      if (in.transferTo(out) != segment.bytes()
          || (int) in.getChecksum().getValue() != segment.checksum()) {
        throw DamagedFileException.corrupt(segmentFile(segment), null);
      }
    }
  }

  public static String manifestFile(long epoch) {
    return MANIFESTS + epoch;
  }

  static String modelFile(String modelAddress) {
    return MODELS + modelAddress.replaceAll("\\W", "-");
  }

  /** A blob's id alone would not do, since {@code serve} may give that out again. */
  public static String segmentFile(Segment segment) {
    HexFormat hex = HexFormat.of();
    String checksum = hex.toHexDigits(segment.checksum());
    return SEGMENTS
        + checksum.substring(0, 2)
        + "/"
        + segment.blob()
        + "-"
        + checksum
        + hex.toHexDigits(segment.salt());
  }
}
