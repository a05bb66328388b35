package coref.cli;

import coref.config.Release;
import picocli.CommandLine.IVersionProvider;

/** What {@code --version} prints. */
final class ReleaseVersion implements IVersionProvider {
  @Override
  public String[] getVersion() {
    return new String[] {"coref " + Release.VERSION};
  }
}
