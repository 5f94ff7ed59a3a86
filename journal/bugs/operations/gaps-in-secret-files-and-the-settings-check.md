# Gaps in secret files and in the comparison of settings

A review of `${file:PATH}` and of `apply`'s comparison found four faults. Each test failed first.

| Case | Fault | Fix |
|---|---|---|
| `postgresql://${file:user}:${file:password}@host`, as Kubernetes mounts a secret | The colon in the first reference hid that the second is a password. So it was not percent-encoded, and one with `/` or `@` became part of the host | Earlier references are masked |
| `init` with such a URL | It replaced `${file:password}` by a variable. After `${file:./user}`, it wrote a literal password to the file | The same |
| A standby coordinator's file lacks a source | `apply` compared only the keys that both sides have, and reported that the nodes use the file's URLs | A coordinator must have every source's |
| Two commands compare at once, and a node takes over 125 ms to answer | Each replaced the other's request, so the coordinator's answer always failed its compare-and-swap, until the timeout of 300 s | A command waits for the key, and replaces only an answer that nobody has read for 1 s |

I expected the last case to fail on any cluster. It passed on an idle one, whose answer arrives between two polls. A key for each command would
also work, but needs a rule that deletes those of killed commands.

`cryptography` stays. The standard library has no key exchange, so the alternatives are Diffie-Hellman written with `pow`, or `scrypt` hashes,
against which a reader of the metadata store could still test guesses.
