# Batches took all the room of sessions

**How it showed.** Thirty clients sent 2,000 upserts each in pipelines to one node of 128 MiB. In two of ten rounds, seven and ten of them got 53200, "no room to keep another prepared statement".
No release had it, since it came with [batches](../2922-like-statements-run-as-one.md).

**Cause.** A batch is counted among what sessions keep, which is 16 MiB there, and grew until that was refused. It then ran, but any Parse or Bind on the node failed meanwhile.

**Fix.** A batch only saves time, so one of more than 16 KiB is run as soon as half of the quota is taken.
With sixty clients, 12 and 43 had failed in two rounds. Now none did, and a round took 13 seconds, where the failing ones had taken 8 and 9.

**Test.** `what_only_saves_time_leaves_room_for_what_is_needed` covers the rule. No test crowds real pipelines, since they fill the quota only by chance.
