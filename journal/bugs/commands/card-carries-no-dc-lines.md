# A card carried no DC lines

`card-carries-no-dc-lines`, from the leads of a model tester of the clients.

**How it showed.** Two centers gave one DC line different numbers, or both claimed its from end. `federate` said that the cards agree, and every snapshot was then refused.

**Cause.** A card listed only ties.

**Fix.** It lists each DC line to another center by number, neighbour, end and status, and `federate` matches them. The flow stays off, since it is a
reading. A card says that it lists them, so one of 0.4.0 is not taken to have none.

**Cost.** An earlier program refuses a new card. Whoever sees a card learns of the center's DC lines to others, as of its ties.

**Test.** `tests/cli/test_operators_commands.py`.
