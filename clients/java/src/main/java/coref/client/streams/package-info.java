/** How the body of a stream is received. */
package coref.client.streams;
