/**
 * The tables that exist only for queries: entities' profiles, the posting lists of names, a fuzzy
 * index of names, and the history of changes. {@link QueryIndex} brings them up to date at the end
 * of each epoch.
 */
package coref.query.index;
