# Telling a crash from a restart

**Problem.** A statement must outlive any number of single deaths that it did not cause. Yet one that itself ends nodes, as on machines with too little memory, ended them about 190 times ([3751](bugs/3751-a-statement-ended-nodes-again-and-again.md)). The coordinator sees the same in both cases: a closed connection, and then a new process.

| Option | Verdict |
|---|---|
| A smaller count of lost attempts | The bound was once 8. It failed long statements under rolling restarts, which is why it became 32 for each node |
| The node notes what it was running, and tells after its restart | A node that the operator kills was running the statement too. The kernel's kill for memory leaves no other trace in the process |
| Deaths at the same age of each attempt | A script that restarts nodes at a fixed rate looks the same |
| One control: hold the statement back for longer than the gaps between the deaths, and end it at the next death | By calculation, deaths at random times pass such a control about one time in eight. A statement that meets thirty of them would often be ended |
| **Controls until the evidence is strong** | Chosen |

**The rule.** From the third death without a milestone, the statement is held back after each death. Meanwhile its coordinator calls all nodes every two seconds. If one that has answered stops answering, or answers as a new process, the statement is cleared and goes on at once. It is ended when at least two controls have been quiet, and have lasted three times as long as its attempts. Each clearing asks for one more control, so the chance of a false verdict does not grow with the number of deaths.

- The first control is at most 8 seconds, since an innocent statement pays for it at the end of every burst of restarts. Later ones may be four times as long each.
- Each is lengthened by a random part of up to a half. Statements beside the guilty one lose their attempts with it, and are cleared when it goes on before them.
- Nodes that die together may each fail an attempt. So a death counts only if a node has come back since the one before.

**Numbers.** In the model of `failover/crashes.rs`, a guilty statement ends after 5 deaths if its attempts take up to a second, 7 at 15 seconds and 10 at ten minutes. Of 10,000 innocent ones that meet 100 deaths at random times, at most 20 are ended, and at regular times none. On real processes, the query that had ended nodes 190 times ended them 5 times, in 16 seconds.

**What is left.** No rule can be certain: somebody who kills a node whenever the statement runs, and only then, gets it ended. Two guilty statements can clear each other, and then only the bound of 32 holds. A client that sends the statement again starts a new count.
