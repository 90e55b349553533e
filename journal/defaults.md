# What the defaults leave open

Those that could be mended have entries of their own: [unverified gateways](bugs/password-sent-to-an-impostor.md), [open metrics](bugs/metrics-open-to-all.md),
[the unaudited administrator](bugs/administrator-ran-unaudited.md), [comments](bugs/dictionary-read-without-a-grant.md) and [refused site files](bugs/refused-site-file-stops-a-restart.md). These remain.

| Matter | Why it stays |
|---|---|
| One certificate can't be revoked, a role's hosts share a key, and members check no host names | It needs a feature: a key for each host, and a list that reaches every process, etcd too. With a shared key a host's name would prove nothing. `rekey` shuts a leaked key out |
| Disks and backups aren't encrypted | It needs a feature, with somewhere else to keep the keys |
| `max_extract_rows` is off | A grant allows those rows. The limit is for each scan, so any value can be passed by asking in parts |
| Under root, PostgreSQL may keep a capability to pass folder permissions | Only where it couldn't otherwise reach its own files. SQL reads files only for the administrator. The shipped units don't run as root |
| Every user sees tables' and columns' names, and the text of others' views and functions | It needs a feature. PostgreSQL gives these through many functions that read its caches, which no condition on a catalog reaches |
| A full log disk stops statements | The alternative is to run them unaudited. Each analyst's allowance keeps one from filling it, and other gateways go on |
| A full table of locks fails logins for up to a second | PostgreSQL has one such table and no quota on it. [The session that filled it is ended](bugs/full-lock-table.md) |
