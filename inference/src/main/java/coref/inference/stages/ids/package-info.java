/** The last step of an epoch's search, which gives each entity id to its largest part. */
package coref.inference.stages.ids;
