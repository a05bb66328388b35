import java.util.Set;
import java.util.TreeSet;

/**
 * An agent for a distributor's JVM. It marks all executors but one for removal, as Spark does just
 * before it asks the master to replace one. The request is not sent, as if it had been lost.
 */
public class ForgetExecutors {
  public static void agentmain(String unused) throws Exception {
    Object spark = Class.forName("org.apache.spark.SparkContext").getMethod("getOrCreate").invoke(null);
    Object backend = get(spark, "schedulerBackend");
    Object pending = get(backend, "executorsPendingToRemove");
    Object ids = get(backend, "getExecutorIds");
    String listed = (String) ids.getClass().getMethod("mkString", String.class).invoke(ids, ",");
    TreeSet<String> all = new TreeSet<>(Set.of(listed.split(",")));
    synchronized (backend) {
      for (String id : all.headSet(all.last())) {
        pending.getClass().getMethod("put", Object.class, Object.class).invoke(pending, id, true);
      }
    }
  }

  private static Object get(Object owner, String name) throws Exception {
    return owner.getClass().getMethod(name).invoke(owner);
  }
}
