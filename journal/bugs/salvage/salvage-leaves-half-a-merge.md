# A salvage left a merge contradicted by nothing

- **Found by:** an independent test of the salvage.
- **Showed:** Five of eight merges of entities were `contradicted`, with no opponent and not in force, while their people stayed merged.
- **Cause:** Each had lost its state, and the bindings of one side. It was entered again from its order, which does not say how many mentions it had, and went on with the other side alone. Such a decision is never in force.
- **Fix:** It ends, is listed with 0, and [its entities are searched again](salvage-revokes-a-merge-and-leaves-it-merged.md). Calling it held was rejected, since nothing would hold the lost side.
- **Test:** The case.
- **Cost:** The analyst has to make that decision again.
