/** Keeps a user's lists of entities in the service, and reads what has changed for them. */
package coref.client.watchlists;
