package coref.cluster.spark;

import coref.store.epoch.Site;

/** What a task finds in the executor that it runs in. */
record Worker(String node, Site site, WritesCache writes, StallGuard stallGuard) {
  /** Spark gives a task no other way to reach its process. */
  private static volatile Worker instance;

  static void install(String node, Site site) {
    WritesCache writes = new WritesCache(Runtime.getRuntime().maxMemory() / 4);
    instance = new Worker(node, site, writes, new StallGuard());
  }

  static Worker ofThisProcess() {
    return instance;
  }
}
