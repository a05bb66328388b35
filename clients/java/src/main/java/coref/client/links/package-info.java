/** Asks how entities are linked. */
package coref.client.links;
