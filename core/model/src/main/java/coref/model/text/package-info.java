/** Reads words in any script, whatever they are part of: a name, an address or a date. */
package coref.model.text;
