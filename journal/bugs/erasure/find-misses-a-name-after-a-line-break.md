# `erase --find` missed a name after a line break

**Found by** the testers' report on the fixes of rights and erasure.

**How it showed.** Of four withdrawn bodies with the name after a line break or a tab, in a further field or a relation, none was found: "No such body is kept."

**Cause.** Further fields are stored as JSON text, and that was split into words. So `\nMaria` gave `nmaria`.

**Fix.** The search parses them first. **Cost:** one parse for each further field of each unserved body, not timed.

**Test.** `find-misses-a-name-after-a-line-break`.
