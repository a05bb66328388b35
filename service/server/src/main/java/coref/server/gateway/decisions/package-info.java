/** Reads and checks what an analyst asks to decide, before it is stored. */
package coref.server.gateway.decisions;
