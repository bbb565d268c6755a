# Detours outlived their relays

**How it showed.** When a star of links followed a ring, 7 of 1,244 statements failed and others waited up to 20 seconds. The hub was cut off from its leader for 40.

**Cause.** The hub still had detours from the ring, through nodes that now needed the hub. The direct link was tried only after some relay had answered, and none could.

**Fix.** A link that has a detour is tried at the start of each search, and also whenever the node fails to relay a probe along that detour.

**Test.** The simulation: `links::detours_end_when_their_links_are_back_although_their_relays_are_lost`. The test of rings and stars no longer allows a failure in the first 30 seconds.
On six real nodes, ring, star, ring and star in a row then failed no statement.

**Cost.** One more probe for each search.

**What failed.** Always asking the node that relays for most other peers made no difference to a simulated star of nine, whose statements wait up to 8.2 seconds either way.
