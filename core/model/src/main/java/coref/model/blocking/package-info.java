/**
 * Derives a mention's blocking keys: hashes that it probably shares with other mentions of its
 * entity. {@link BlockingKeys} only decide which entities are compared, and never change a score.
 */
package coref.model.blocking;
