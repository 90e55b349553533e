#!/usr/bin/env bash
# Usage: run.sh BUILD_FOLDER
# Boots Debian under QEMU, with Shellcube installed, and runs guest.sh there under its systemd.
# It needs root, and Debian's debootstrap, e2fsprogs and qemu-system-x86. The guest has no network.
set -euo pipefail

build=$1
here=$(dirname "$0")
work=$build/systemd
root=$work/debian

if [ ! -d "$root" ]; then
  rm -rf "$root.new"
  mkdir -p "$work"
  debootstrap --variant=minbase --include=systemd,systemd-sysv,udev,dbus,procps,linux-image-cloud-amd64 \
    bookworm "$root.new" > "$work/debootstrap.log"
  mv "$root.new" "$root"
fi

rm -rf "$work/dist" "$root/usr/local/lib/shellcube"
python packaging/bundle.py dist "$build" "$work/dist"
mkdir -p "$root/usr/local/lib/shellcube"
tar -xf "$work"/dist/shellcube-*.tar.gz -C "$root/usr/local/lib/shellcube" --strip-components=1
ln -sf ../lib/shellcube/bin/shellcube "$root/usr/local/bin/"
install -m 755 "$here/guest.sh" "$root/root/guest.sh"
echo store1 > "$root/etc/hostname"
echo "127.0.0.1 localhost store1" > "$root/etc/hosts"
cat > "$root/etc/systemd/system/check.service" <<'END'
[Unit]
SuccessAction=poweroff
FailureAction=poweroff
[Service]
ExecStart=/root/guest.sh
StandardOutput=file:/dev/ttyS1
StandardError=inherit
END
mkdir -p "$root/etc/systemd/system/multi-user.target.wants"
ln -sf ../check.service "$root/etc/systemd/system/multi-user.target.wants/"

rm -f "$work/disk"
trap 'rm -f "$work/disk"' EXIT
mke2fs -q -t ext4 -d "$root" "$work/disk" 4G
# The guest's clock counts its instructions, so neither emulation nor a busy host causes timeouts.
timeout 7200 qemu-system-x86_64 -accel tcg -icount shift=0,sleep=off -cpu Westmere -smp 1 -m 4G -nic none -display none \
  -kernel "$root"/boot/vmlinuz-* -initrd "$root"/boot/initrd.img-* \
  -append "root=/dev/vda rw console=ttyS0 mitigations=off" -drive "file=$work/disk,format=raw,if=virtio" \
  -serial "file:$work/console.log" -serial stdio < /dev/null | tee "$work/check.log"
grep -q '^All checks passed' "$work/check.log"
