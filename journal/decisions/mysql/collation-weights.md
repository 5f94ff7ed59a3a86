# MySQL: the servers' own collation weights

## Problem

Views compared `utf8mb4_0900_ai_ci` text by ICU's keys. `ſ`, `ꝛ` and characters newer than Unicode 9 then joined and grouped differently than in MySQL, and
typographic quotes sorted differently. ICU also has contractions, such as `и` with a combining breve, that MySQL lacks.

## Options

| Option | Result |
|---|---|
| Replace more characters before ICU sees them | No list repairs contractions or the order |
| Fail for text with such a character | One recent emoji in a name would stop a view |
| Read `WEIGHT_STRING` with each row | The binary log does not have it, nor does a literal or another source's text |
| Ship the weights, and compute the key in a kernel | Chosen |

`tests.sources.mysql.collation_weights` asks MySQL 8.4 and MariaDB 10.11 for the weights of all 1,112,064 characters, and of the 939 sequences that Unicode's table 13.0 lists.
MySQL treats none as a contraction, and MariaDB all. MySQL decomposes Hangul syllables, and MariaDB does not. As runs of consecutive weights, each table has about 11,000 lines, or 60 kB compressed.

| Key of a million names of 20 characters, three runs | CPU time | Size |
|---|---|---|
| ICU, after `translate` | 1.41 to 1.50 s | 40 bytes |
| The kernel | 0.37 and 0.39 s, and 0.90 s with the first load | 60 bytes |

`tests/sources/mysql/test_collations.py` compares every character's weights with the server's, and a million pairs of random texts with its `=` and `>`. The latter failed with ICU in all four collations.

One further run looked for contractions that the list might lack. It paired each character that has explicit weights with the others of its block of 256, and with U+00B7 and U+0300 to U+03FF.
No weight differed in 16 million pairs on MariaDB 10.11.19, or in 14.5 million on each of MySQL 8.0.33 and 9.6.0. Later MariaDB releases are untested.
