# MySQL: types and collations

> Superseded in part by [MySQL: the servers' own collation weights](collation-weights.md).

## One conversion for both paths

The log has binary values and a query has text. Each is brought to one stored form (packed times, member numbers, decimal text, raw bytes), and one function
makes the cells. Otherwise a zero date in a primary key would have two raw keys. A test writes random values of 52 types, and compares the log, a scan, the written
values and the library `mysql-replication`. It found:

- A `TIME` of `-00:00:00.5` decoded as a positive time, because its whole seconds are 0.
- MySQL 8.4 escapes the line breaks of a base64 value inside JSON.
- MySQL's `time_to_sec` drops the fraction and MariaDB's does not, so checksums use `time_format`.

A `FLOAT` prints only 6 digits, so queries multiply it by `1e0`. Checksums use SHA-256, since MySQL 9.6 has moved MD5 into a component.

## Collations

A column keeps its source's equality. The planner can already compare by ICU's root collation at the first two strengths, and MySQL's `0900` collations are that
algorithm without padding, so they map to it. That they are equal was a wrong guess. Of the 74,505 characters that MySQL knows, 19 are in another class at the first strength, and 6 at
the second. 14 of them matter: ICU equates typographic quotes with ASCII ones, so `O’Brien` joined `O'Brien`. The key now replaces those first. A binary collation had no source type at
first, so the other operand's collation decided, where MySQL lets the binary one win. The older collations pad with spaces and have their own weights. Treating them as ICU would be right for
nearly all text and wrong for `'a ' = 'a'`, so comparisons in them are refused.

That refuses `WHERE status = 'paid'` on a stock MariaDB. `compare_text_by_bytes` is the way out for a whole source. It is off, because it changes answers silently.

An `enum` is text. MySQL compares it as text, and uses the members' order only in `ORDER BY`. A new member then needs no new plan.
