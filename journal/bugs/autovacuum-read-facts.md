# Autovacuum read facts for an analyst, unaudited and past her limit

**Found by** a model following other models' leads.

**How it showed**: A statistics expression on her own table copied every fact into another, with no audit line, though
`max_extract_rows` was 10.

**Cause**: Autovacuum runs such code as the table's owner, with none of her settings, and the audit skipped any process that has
no client.

**Fix**: Such a process can't connect to the coordinator, and gets 42501.

**Cost**: A table whose index or statistics expression reads facts is no longer analyzed automatically.

**Test**: `test_audited_reads.py`.
