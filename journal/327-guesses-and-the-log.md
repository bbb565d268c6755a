# Slowing guessed passwords, and limiting the log

**Problem.** The console and Flight SQL logged no wrong password, and nothing slowed a guesser. And 20,000 syntax errors were 20,000 lines in the log. All options here were only reasoned.

## Guesses
| | |
|---|---|
| Delay the refusal, as PostgreSQL's `auth_delay` does | A guesser opens many connections, or takes any slow answer for a refusal and leaves. |
| Lock the name, or queue by name | Any stranger can then keep the admin out. |
| Queue by address | One program with a stale password delays everybody behind the same proxy. |
| **Queue by address and name, before the password is looked at** | Chosen. A user who mistypes notices nothing. Trying one password on many names is not slowed. |

The pairs are hashed into 256 queues, so there is no table to fill. 1,000 guesses at the console now take 102 s, and each is logged.

## The log
A limit on each client would have to be remembered at every place that logs, and a client's errors are also logged by other nodes. One limit on all lines would let a flood hide
everything else. So the writer limits each *place in the code*, in bytes, because an error can quote a long value. 20,000 syntax errors now write 137 KB, and one line with the number that were dropped.

Lines are written by a thread of their own, since a log on a disk that hangs would otherwise stop the thread that sends heartbeats. A plain queue would lose the last lines before a crash,
which are the ones that matter. So whoever logs waits for its line, but only briefly, and nobody waits once a write is known to be stuck.
