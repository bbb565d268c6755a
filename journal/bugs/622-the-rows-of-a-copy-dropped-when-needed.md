# A COPY's rows were dropped at the moment they were needed

**How it showed.** Under load, a COPY that had to start again failed with "the rows of a COPY are no longer kept".

**Cause.** Keeping a batch checks whether its work was stopped, and ran under the attempt's watch. A batch that arrived just as a node failed was not kept, and all others were dropped with it.

**Fix.** They are kept under a watch of their own.

**Test.** `a_batch_that_arrives_as_its_attempt_is_stopped_is_kept`, in `coordinator/src/replay.rs`.

**Cost.** None.
