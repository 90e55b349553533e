# Running under systemd

The units passed `systemd-analyze verify`, but had never run. No machine at hand had
systemd as its first process.

## Getting a real systemd

| Option | Result |
|---|---|
| `systemd --user` | Exits at once here. It would also skip `User=` and most of the confinement |
| QEMU, four emulated cores with every instruction set | Members took 25 s to reach `main`, and the cluster did not serve within three minutes |
| QEMU, eight cores without AVX, and no kernel mitigations | It served in 53 s. Then the host's load average passed 100, PostgreSQL took 90 s to start, and the check timed out |
| QEMU, one core, with a clock that counts instructions (`-icount`) | Chosen |

With that clock the guest sees a steady core of a billion instructions a second, however busy the host
is, so the product's own timeouts need no allowance for emulation. Fourteen members start, load and
answer in 26 s of the guest's time, which was four minutes of the host's.

## What was wrong

The units themselves started. The faults were in the commands around them, and all came from an
operator being root while the members are not. They were found by reading the commands with that in
mind, and the guest now checks each.

| Fault | Options | Chosen |
|---|---|---|
| `rekey` as root wrote keys that only root could read | Refuse root; hand the files over afterwards; write them as the owner | The last, with `setfsuid`. Handing over leaves a moment in which members can't read their keys, and has root follow links that another account can plant |
| `restart` started the member itself, outside its unit | Refuse; call `systemctl`; stop it and let systemd start it | The last, which needs no privilege. The member's control group tells whose it is |
| `down` was undone a second later | | It refuses, and names the `systemctl` command |
| `MemoryMax=` was ignored, as only the top control group was read | | The lowest limit from the process's own group up |

`Type=notify` would make `systemctl restart` wait until a member serves. It was not used: at boot a
gateway can't serve until other hosts are up, and the boot would wait for that.

With no capabilities, `@system-service` and `MemoryDenyWriteExecute`, `systemd-analyze security` rates
the unit 1.6. PostgreSQL runs that way because its JIT is off.
