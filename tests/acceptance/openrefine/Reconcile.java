import com.google.refine.commands.recon.GuessTypesOfColumnCommand;
import com.google.refine.model.Cell;
import com.google.refine.model.Column;
import com.google.refine.model.Project;
import com.google.refine.model.Recon;
import com.google.refine.model.Row;
import com.google.refine.model.recon.ReconJob;
import com.google.refine.model.recon.StandardReconConfig;
import com.google.refine.model.recon.StandardReconConfig.ColumnDetail;
import com.google.refine.util.ParsingUtilities;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Takes the two steps of OpenRefine's "Start reconciling" with OpenRefine's own code: it guesses
 * the first column's type, and reconciles it, with the other columns as properties.
 *
 * <p>It reads JSON with the service's "url" and "manifest", the "columns", and "rows" of cells as a
 * project stores them. It prints the guessed "types", and each row's outcome under "recons".
 */
public final class Reconcile extends GuessTypesOfColumnCommand {
  public static void main(String[] arguments) throws Exception {
    var input = ParsingUtilities.mapper.readTree(System.in);
    Project project = new Project();
    List<ColumnDetail> properties = new ArrayList<>();
    for (var column : input.get("columns")) {
      String name = column.asText();
      project.columnModel.addColumn(-1, new Column(properties.size(), name), false);
      properties.add(new ColumnDetail(name, name, name, null));
    }
    Column names = project.columnModel.getColumnByName(properties.remove(0).columnName);
    String url = input.get("url").asText();
    var manifest = input.get("manifest");
    var config =
        new StandardReconConfig(
            url,
            manifest.get("identifierSpace").asText(),
            manifest.get("schemaSpace").asText(),
            "person",
            "Person",
            /* autoMatch= */ true,
            manifest.get("batchSize").asInt(),
            properties);
    List<ReconJob> jobs = new ArrayList<>();
    for (var cells : input.get("rows")) {
      Row row = new Row(cells.size());
      for (int i = 0; i < cells.size(); i++) {
        row.setCell(i, Cell.loadStreaming(cells.get(i).toString(), null));
      }
      project.rows.add(row);
    }
    project.columnModel.update();
    project.recordModel.update(project);
    for (Row row : project.rows) {
      jobs.add(config.createJob(project, jobs.size(), row, names.getName(), row.getCell(0)));
    }
    List<Recon> recons = new ArrayList<>();
    int batch = config.getBatchSize(jobs.size());
    for (int from = 0; from < jobs.size(); from += batch) {
      recons.addAll(config.batchRecon(jobs.subList(from, Math.min(jobs.size(), from + batch)), 1));
    }
    Object types = new Reconcile().guessTypes(project, names, url);
    ParsingUtilities.defaultWriter.writeValue(System.out, Map.of("types", types, "recons", recons));
  }
}
