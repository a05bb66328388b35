/** The JSON records in which registers publish people, companies and their relations. */
package coref.batch.registers;
