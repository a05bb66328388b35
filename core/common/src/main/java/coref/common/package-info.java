/** What both the engine and a cluster's settings and calls need. It depends on neither. */
package coref.common;
