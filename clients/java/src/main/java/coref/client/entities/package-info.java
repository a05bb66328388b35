/** Reads what one entity has. */
package coref.client.entities;
