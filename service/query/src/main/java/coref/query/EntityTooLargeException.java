package coref.query;

import coref.query.index.EntityPreview;

/** An exact answer needs an entity's summary, which is too large to read. */
public final class EntityTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  EntityTooLargeException(EntityPreview entity) {
    super(
        ("Entity %s has too many distinct values to explain: the summary of its %d mentions is over"
                + " %d MiB. Its mentions can still be listed, searched and decided on.")
            .formatted(entity.id(), entity.size(), EntitySummaryCache.MAX_BYTES >> 20));
  }
}
