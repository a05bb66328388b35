package coref.batch.workbooks;

import com.fasterxml.aalto.stax.InputFactoryImpl;
import coref.common.BadInputException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;

/** The XML files in a workbook, for what the library that reads its rows does not tell. */
public final class WorkbookParts implements Closeable {
  /** Is called at the start of each element. */
  interface ElementVisitor {
    void visit(XMLStreamReader element) throws XMLStreamException;
  }

  private record Relationship(String id, String type, String target) {}

  private final ZipFile zip;
  private final String workbook;

  public WorkbookParts(byte[] file) throws IOException {
    zip = ZipFile.builder().setSeekableByteChannel(new SeekableInMemoryByteChannel(file)).get();
    Relationship main = related("/", it -> it.type.endsWith("/officeDocument"));
    if (main.type.contains("purl.oclc.org")) {
      throw new BadInputException(
          "this workbook is in Strict Open XML; save it as an ordinary Excel workbook, or as CSV");
    }
    workbook = main.target;
  }

  /** Whether its writer has left it to the next program to compute the formulas. */
  boolean awaitsCalculation() throws IOException {
    List<String> flags = new ArrayList<>();
    read(workbook, element -> flags.add(element.getAttributeValue(null, "fullCalcOnLoad")));
    return flags.contains("1") || flags.contains("true");
  }

  /**
   * The formats of cells that the workbook defines, by id. The library mixes them with those of
   * conditional formats, whose ids may be the same. An id that only those have gets no format.
   */
  Map<Integer, String> numberFormats() throws IOException {
    Map<Integer, String> formats = new HashMap<>();
    boolean[] isConditional = {false};
    for (Relationship styles : allRelated(workbook, it -> it.type.endsWith("/styles"))) {
      read(
          styles.target,
          element -> {
            isConditional[0] |= element.getLocalName().equals("dxfs");
            if (element.getLocalName().equals("numFmt")) {
              int id = Integer.parseInt(element.getAttributeValue(null, "numFmtId"));
              formats.putIfAbsent(
                  id, isConditional[0] ? "" : element.getAttributeValue(null, "formatCode"));
            }
          });
    }
    return formats;
  }

  void readSheet(String id, ElementVisitor visitor) throws IOException {
    read(related(workbook, it -> it.id.equals(id)).target, visitor);
  }

  private Relationship related(String part, Predicate<Relationship> wanted) throws IOException {
    return allRelated(part, wanted).stream()
        .findFirst()
        .orElseThrow(() -> new IOException("a part of " + part + " is missing"));
  }

  private List<Relationship> allRelated(String part, Predicate<Relationship> wanted)
      throws IOException {
    int name = part.lastIndexOf('/') + 1;
    List<Relationship> all = new ArrayList<>();
    read(
        part.substring(0, name) + "_rels/" + part.substring(name) + ".rels",
        element -> {
          if (element.getLocalName().equals("Relationship")
              && !"External".equals(element.getAttributeValue(null, "TargetMode"))) {
            String target = element.getAttributeValue(null, "Target").replace(" ", "%20");
            all.add(
                new Relationship(
                    element.getAttributeValue(null, "Id"),
                    element.getAttributeValue(null, "Type"),
                    URI.create(part).resolve(target).getPath()));
          }
        });
    return all.stream().filter(wanted).toList();
  }

  private void read(String part, ElementVisitor visitor) throws IOException {
    // The names of parts have no case.
    ZipArchiveEntry entry =
        Collections.list(zip.getEntries()).stream()
            .filter(it -> ("/" + it.getName()).equalsIgnoreCase(part))
            .findFirst()
            .orElseThrow(() -> new IOException(part + " is missing"));
    XMLInputFactory factory = new InputFactoryImpl();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    try (InputStream in = zip.getInputStream(entry)) {
      for (XMLStreamReader xml = factory.createXMLStreamReader(in); xml.hasNext(); ) {
        if (xml.next() == XMLStreamConstants.START_ELEMENT) {
          visitor.visit(xml);
        }
      }
    } catch (XMLStreamException e) {
      throw new IOException(part + " is broken XML", e);
    }
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }
}
