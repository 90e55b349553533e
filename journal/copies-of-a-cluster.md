# Telling a cluster from its copy

**Problem.** A snapshot of a cluster was started at other addresses, with a reset catalog. Its roots named the original's nodes, its certificates were good there,
and a `drop` in the copy purged the original's table while both said that they were healthy. Every stored byte is the same in both, so no stored id can tell them apart. Only the addresses in `cluster.toml` differ.

| Option | Verdict |
|---|---|
| Dial `cluster.toml`'s address before the stored one | The copy still reaches the original for a node that is down, or that the file lacks |
| A new id at each `reset-catalog` | The original's nodes must accept their own catalog's reset, and can't tell it from the copy's |
| The catalog's addresses in the root, checked by witnesses and at each clean-up | Needs a format, a command to move, and a check in each of several requests. The copy would still read the original's facts |
| Refuse a caller whose file has another address for the callee | Cuts off every member with an older file when one node moves |
| Require one catalog address in common, in the handshake | Chosen, and the only one built. It covers every request, stores nothing, and works on data of any release |

The addresses go into ALPN, which already picks one name that two lists share. The bare protocol comes last, so that another copy isn't reported as another release.
A refused connection makes the directory try `cluster.toml`'s address, so the copy finds its own nodes and runs. A build's network had its own, empty directory, and now shares the node's.

**A site's own etcd** is the same for both, so the controllers' addresses stand in. That alone would have been worse than the bug: the copy would put roots into the original's catalog
whose files only its own nodes have. So a key names the owner, and guards every transaction. A prefix for each copy would need no command, but would leave a moved cluster's rights behind in the old keys.
`reset-catalog` takes the keys over, unless one of the owner's controllers leads. An original that returns afterwards answers queries, and refuses changes.

**Cost.** Replacing every catalog address at once now means restarting every member with the new file.

## A copy that keeps a catalog address

With one address in common the handshake passed. And etcd has no such handshake: the copy's commands committed to the original's catalog through that member, and its
catalog members could ask that one for a seat.

| Option | Verdict |
|---|---|
| The whole list must be equal | Simplest. But a site's controllers could no longer be added or replaced without a stop |
| A majority in common | Lists of different lengths share no subset of one size, and a copy that keeps three of five still passes |
| All but one in common | Chosen. ALPN offers the list, and the list less each address. What still passes can't be told from moving one member |

The owner's key now guards the cluster's own catalog too, which costs each process one more read. A catalog member refuses to start if another has none of its peers' seats.
It also records its peer URL beside its data, since etcd goes by the addresses in there and would call the original's members in their name, and then panic. Data of 0.3.1 gets that
record at its first start.

## Founding

The same folder on erased hosts looks like a new cluster. A mark on the surviving hosts forbade a first version, but only if it reached the catalog in time. Founding now needs word from every catalog member that it has no mark.
A majority would have left first starts as they were, but three new hosts of five is the very case in which `reset-catalog` is run.

If every node in the file, every catalog host and every running controller is new, nothing is left to tell it from a first start, and it is one.
