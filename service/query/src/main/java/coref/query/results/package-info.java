/**
 * What queries return, and how long listings are paged. A {@link PageCursor} is valid for one epoch
 * only, so all pages come from the same snapshot.
 */
package coref.query.results;
