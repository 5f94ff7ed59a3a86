# Valkey: checkpoints while keys must be read again

## Problem

`HSET staged ...; RENAME staged tier:1` brings a value from outside the copy, so the key is unknown until it
is read. The read holds at the server's head, and the commands up to the head make further keys unknown. Under
continuous traffic of that sort no offset is ever exact.

## Options

- **Lookahead.** A value read at a later offset also holds at the current one if no command in between names
  the key. Checkpoint at the current offset.
- **Repetition.** Each attempt also reads the keys of earlier attempts, so that the keys which become unknown
  before the read's offset are already in it.

Checkpoints in 6 s of `read_log(0.1)`, and the longest gap. The writer was scheduled at 2,000 such renames a
second, with 20 ms added to the server's replies. One run each.

| Target keys | Neither | Repetition | Lookahead | Both |
|---|---|---|---|---|
| 100, uniform | 1, 5.9 s | 30, 0.3 s | 1, 5.9 s | 37, 0.2 s |
| 1,000, uniform | 0 | 4, 1.8 s | 25, 0.5 s | 28, 0.3 s |
| 10,000, uniform | 0 | 0 | 41, 0.2 s | 39, 0.2 s |
| 1M, uniform | 0 | 0 | 46, 0.2 s | 46, 0.2 s |
| Zipf 1.2 | 0 | 0 | 13, 2.6 s | 37, 0.2 s |

Each rule fails where the other works, so both are used. What remains (reasoning): traffic in which one round
trip repeats an unknown key and also brings a new one, over more than the 10,000 keys that a read repeats; and
more than 4 MB of stream per round trip, where lookahead is off. Positions then stall, and stay correct.

## A late stream is not a dead one

The first version waited for the stream after each read, and failed after 10 s of silence. By reasoning, a log
delivered minutes late would then be an error instead of lag, and a scan would pay the delay once per chunk.
Reads now wait in a queue until the stream reaches their offsets. A silent stream is an error only if
`INFO replication` stops showing recent keepalives from a replica with port 0 and offset 0.
