# A load that was sent twice kept a model of twice the corpus

- **Showed:** found by a tester of the core, by reading the code. 1,920 mentions that were twice in one cut settled with a model that was fitted to 3,840.
- **Cause:** the first pass by name fits to the mentions that are still in the log, where a repeat looks like a second mention that agrees in everything.
  Also, if the planned first pass had failed and was put off, the next one's fit left its mentions out.
- **Fix:** a load that ends with a model of over 5% more mentions than there are asks for a refit. That also covers revisions and erasures in the cut. A pass that comes first out of turn fits to the whole cut.
  Decisions were never in the sample.
- **Tests:** two in `PassPlanTest`.
- **Cost:** a refit after such a load.
