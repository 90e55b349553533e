# A site's file that PostgreSQL had refused kept it from its next start

**Found by** a model reading the manual.

**How it showed.** A misspelt rule did no harm until the gateway restarted, perhaps weeks later. Then it stayed down.

**Cause.** A running PostgreSQL goes on with its earlier files, but a starting one has none.

**Fix.** The gateway keeps the last contents that were accepted, and the last that were refused. It starts with the first in place of the second, and then offers the site's file again, so `status` still reports it. Falling back after any failed start was simpler, but a busy port could then have set a stricter rule aside.

**Cost.** Up to six small files in the gateway's folder. A mistake made while it is down, or a bad certificate, still fails its start.

**Test.** tests/cluster/test_refused_site_files.py.
