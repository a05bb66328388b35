# Offers that seldom gain

An *offer* is the copy of an entity that a round sends to a candidate, to be scored there. Offers were a third of a day's mail, and 6% of them gained.
