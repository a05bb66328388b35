package coref.spark;

import java.util.List;
import org.apache.spark.Dependency;
import scala.collection.immutable.$colon$colon;
import scala.collection.immutable.Nil$;
import scala.collection.immutable.Seq;

/**
 * This module also runs on Spark 3.5, which is built with Scala 2.12. That has other converters,
 * and another {@code Seq} in the signatures of an RDD.
 */
final class ScalaSeqs {
  /** An RDD that implements this gets a bridge method with the signature of Scala 2.12. */
  interface HasDependencies {
    scala.collection.Seq<Dependency<?>> getDependencies();
  }

  private ScalaSeqs() {}

  @SuppressWarnings("unchecked")
  static <T> Seq<T> of(List<T> elements) {
    var list = (scala.collection.immutable.List<T>) (Object) Nil$.MODULE$;
    for (int i = elements.size() - 1; i >= 0; i--) {
      list = new $colon$colon<>(elements.get(i), list);
    }
    return list;
  }
}
