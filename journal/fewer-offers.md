# Rejecting candidates without reading them

**The problem.** Score was over a third of a day's CPU. A mention made eight offers, and two thirds of them went to entities that shared one key with it.
