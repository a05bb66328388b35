/**
 * The endpoints that say what has changed: the feeds of entities and of mentions, watchlists, and a
 * mention's past.
 */
package coref.server.gateway.changes;
