# A replaced URL kept its slot

> Superseded in part by [A volume snapshot of a pipeline dropped the original's slot](volume-snapshot-dropped-the-originals-slot.md).

Replaces [abandoned-slots.md](abandoned-slots.md)

**Problem.** Only the memory of a running capture knew the previous URL, and it tried the drop once. So a URL that was replaced during a stop, or while its server was down,
kept a slot that retains WAL without limit under stock settings. So did a dead host that was removed from a URL's list, which is the usual step after a failover.

| Option | Result |
|---|---|
| The URL in the metadata store | Puts secrets in etcd, and lets its writers choose where a password is sent |
| Refuse the edit | Breaks the restart with a new primary's URL |
| The previous URLs' digests in the record, the URLs in local files | Would let `status` show the leak from any node. Not built: a second thread would write the fenced record |
| Local files of mode 0600 with the whole URL | Built first. `test_no_output_or_stored_file_has_a_password` failed: the local directory is by default the storage directory, which users back up and share. I had not looked for that promise |
| Those files without the password, and the current one for the login | Sends the new password to a host that may have a new owner |
| **Those files with a scrypt hash for the password** | Chosen. A configured or remembered password is sent only if it matches. Otherwise libpq's password file applies. A standby stores its configured URL too, so that it can release a slot that another node created |

A URL is stored before its session can create a slot. While a later session is open, a thread visits each host of each other stored URL, and drops this
shard's slot if that is another database or provably another server. The drop and the start of a session share a lock, where the earlier code only tested a flag.

What the files made newly dangerous, or newly noisy:

| Case | Rule |
|---|---|
| A copy of the directory is pointed at a staging database. It would drop production's slot | A file names its directory's inode, and is ignored elsewhere |
| A volume snapshot keeps inodes, or a paused capture wakes after a takeover | An active slot is never dropped. An inactive one can be, which costs the original a repair |
| The previous URL was a proxy or a DNS name of the same server, and is gone. It would be reported for good | The file has the server's locations. If they equal the current ones, a failure is ignored |
| The previous server is now a standby | Left alone, since its slot may be the failover copy. A former primary that was not rewound thus keeps its slot, as it does under an unedited URL |

`check` lists the pending URLs and warns of `max_slot_wal_keep_size = -1`. That is no error, since it is the stock setting. `drop` releases them or fails.

**Cost.** If both the server and the password are replaced during a stop, the slot is only reported, until the operator supplies the old password. A write takes about 1 ms, plus 61 ms for a hash, at a start, a reload, and a change of the URL or server.
A server that is gone for good is retried each minute until its file is deleted. A node with an ephemeral disk still only logs the database's name.

**Tests.** `tests/cli/test_replaced_urls.py` and `tests/cli/test_removed_shards.py`.
