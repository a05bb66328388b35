/** Withdraws and erases mentions in bulk. See journal/replacing-a-source.md. */
package coref.client.removal;
